# Client packaging

## Problem

The applications in `testing/src/it`, on Java 17 with the client of `d610643`:

| Application | Result |
|---|---|
| Spring Boot 3.5.16 with WebFlux, or gRPC 1.75.0 | `NoClassDefFoundError: io/netty/channel/IoHandler`. Both resolve Netty 4.1, and the client needs 4.2. |
| protobuf 3.25.8 first on the class path | The handshake fails with `UnsupportedOperationException`. |
| `-Dos.name=FreeBSD` or `-Dos.arch=ppc64le` | `UnsatisfiedLinkError` for BoringSSL. |

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| Use Netty 4.1 and protobuf 3 | Ties the server to the frameworks' versions, and fails again when they change. |
| Shade in the module that has the sources, and publish the plain jar with a classifier | Both jars share one pom, but need different dependencies. Every rebuild by `bin/domicile` would shade. |
| Keep the sources in `client/`, and build `domicile-client` in a new directory | The released command `./mvnw -pl client -am install` would not install it. |
| Move the sources to `client-core/`, and shade in `client/` | Chosen. The jar has 11.9 MB, and the release archive grows from 35 to 46 MB. The server uses only `client-core`. |

`setEventLoopGroup` cannot accept the application's Netty in a jar that is independent of it. Its callers depend on
`domicile-client-core`, which is published too.

The client falls back to NIO and the JDK's TLS independently. A node does not: `Acceptor` requires both native libraries.
The shaded jar omits BoringSSL for macOS and Windows, because no test could load the renamed libraries.

## Wrong guesses

- `-Dos.name="Mac OS X"` and `"Windows 11"` do not emulate those systems: a Linux JDK 17 then looks for
  `jdk.net.MacOSXSocketOptions` or its Windows counterpart. Setting the property after the JDK's first socket works, and
  the payment then succeeded for both. The test uses `FreeBSD`.
- A `provided` dependency does not keep all its dependencies out of scope `runtime`: `netty-bom` fixes the scope of the
  epoll libraries, which put eight Netty jars into the example's `lib/`.

Not measured: the fallback's CPU cost, and any run on a real macOS, Windows, AArch64 or musl system.
