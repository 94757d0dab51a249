package io.domicile.applications;

import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.domicile.client.DomicileClient;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Serves payments with gRPC's Netty and protobuf, sends itself one, and prints the response. */
public final class GrpcApplication {
    private static final MethodDescriptor<Int64Value, StringValue> MAKE_PAYMENT = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(Int64Value.getDefaultInstance()),
                    ProtoUtils.marshaller(StringValue.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("Bank/MakePayment")
            .build();

    private GrpcApplication() {}

    public static void main(String[] arguments) throws IOException {
        try (DomicileClient client = Payments.openClient()) {
            Server server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
                    .addService(createService(client))
                    .build()
                    .start();
            ManagedChannel channel = NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
                    .usePlaintext()
                    .build();
            try {
                Int64Value amount = Int64Value.of(Long.parseLong(arguments[0]));
                System.out.println(ClientCalls.blockingUnaryCall(channel, MAKE_PAYMENT, CallOptions.DEFAULT, amount)
                        .getValue());
            } finally {
                channel.shutdownNow();
                server.shutdownNow();
            }
        }
    }

    private static ServerServiceDefinition createService(DomicileClient client) {
        return ServerServiceDefinition.builder("Bank")
                .addMethod(MAKE_PAYMENT, ServerCalls.asyncUnaryCall((amount, response) -> {
                    response.onNext(StringValue.of(Payments.makePayment(client, amount.getValue())));
                    response.onCompleted();
                }))
                .build();
    }
}
