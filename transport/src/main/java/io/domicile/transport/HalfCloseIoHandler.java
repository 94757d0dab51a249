package io.domicile.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a half-closed socket registered with epoll. Netty 4.2.21 deletes a descriptor whose event mask becomes empty,
 * and modifies instead of adding it when a write later has to wait, which fails with ENOENT.
 */
final class HalfCloseIoHandler extends ForwardingIoHandler {
    HalfCloseIoHandler(IoHandler epollHandler) {
        super(epollHandler);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(super.register(handle));
    }

    private record Registration(IoRegistration delegate) implements IoRegistration {
        /** epoll reports a hang-up with any mask. EPOLLET makes it do so only once. */
        @Override
        public long submit(IoOps ops) {
            return delegate.submit(ops.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : ops);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares the signature.
        public <T> T attachment() {
            return delegate.attachment();
        }

        @Override
        public boolean isValid() {
            return delegate.isValid();
        }

        @Override
        public boolean cancel() {
            return delegate.cancel();
        }
    }
}
