package dev.tidemark.wire;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The same exchange as a unary gRPC call, with no protobuf and no thread hand-over. */
final class GrpcExchange {
  private static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream in) {
          try {
            return in.readNBytes(in.available());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };
  private static final MethodDescriptor<byte[], byte[]> EXCHANGE =
      MethodDescriptor.newBuilder(BYTES, BYTES)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("t/x")
          .build();

  private GrpcExchange() {}

  static ExchangeBenchmark.Client client() throws IOException {
    var service =
        ServerServiceDefinition.builder("t")
            .addMethod(
                EXCHANGE,
                ServerCalls.asyncUnaryCall(
                    (_, reply) -> {
                      reply.onNext(ExchangeBenchmark.REPLY);
                      reply.onCompleted();
                    }))
            .build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .addService(service)
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
            .usePlaintext()
            .directExecutor()
            .disableRetry()
            .build();
    return new ExchangeBenchmark.Client(
        Runnable::run,
        () -> {
          var reply = new CompletableFuture<byte[]>();
          ClientCalls.asyncUnaryCall(
              channel.newCall(
                  EXCHANGE, CallOptions.DEFAULT.withDeadlineAfter(10, TimeUnit.SECONDS)),
              ExchangeBenchmark.REQUEST,
              new StreamObserver<>() {
                @Override
                public void onNext(byte[] value) {
                  reply.complete(value);
                }

                @Override
                public void onError(Throwable failure) {
                  reply.completeExceptionally(failure);
                }

                @Override
                public void onCompleted() {}
              });
          return reply;
        });
  }
}
