package io.domicile.applications;

import io.domicile.client.DomicileClient;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.reactive.function.server.RouterFunction;
import org.springframework.web.reactive.function.server.RouterFunctions;
import org.springframework.web.reactive.function.server.ServerResponse;
import reactor.core.scheduler.Schedulers;

/** Serves payments with Spring's Netty and Jackson, sends itself one, and prints the response. */
@SpringBootApplication
public class WebFluxApplication {
    record PaymentRequest(long amount) {}

    public static void main(String[] arguments) {
        try (ConfigurableApplicationContext context =
                SpringApplication.run(WebFluxApplication.class, "--server.address=127.0.0.1", "--server.port=0")) {
            String port = context.getEnvironment().getRequiredProperty("local.server.port");
            System.out.println(WebClient.create("http://127.0.0.1:" + port + "/payments")
                    .post()
                    .bodyValue(new PaymentRequest(Long.parseLong(arguments[0])))
                    .retrieve()
                    .bodyToMono(String.class)
                    .block());
        }
    }

    @Bean
    DomicileClient openClient() {
        return Payments.openClient();
    }

    @Bean
    RouterFunction<ServerResponse> createRoutes(DomicileClient client) {
        return RouterFunctions.route()
                .POST("/payments", request -> request.bodyToMono(PaymentRequest.class)
                        .publishOn(Schedulers.boundedElastic())
                        .map(payment -> Payments.makePayment(client, payment.amount()))
                        .flatMap(ServerResponse.ok()::bodyValue))
                .build();
    }
}
