package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.holdfast.client.HoldfastException.NotRun;
import dev.holdfast.client.HoldfastException.OutcomeUnknown;
import dev.holdfast.client.HoldfastException.Refused;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.port.ObjectAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a healthy cluster never says is scripted here. {@link AuthorsIT} has the real one. */
class HoldfastTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Call<String, Integer> CALL =
      Route.post("/things/{id}", String.class, Integer.class).at("a").with("x");
  private static final String HANG_UP = "000";

  private final List<Headers> seen = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private Holdfast client;

  record Taken(long version) {}

  @AfterEach
  void stop() {
    if (server != null) {
      client.close();
      server.stop(0);
    }
  }

  @Test
  void anAddressWithoutASchemeIsExplained() {
    assertThatThrownBy(() -> Holdfast.at("127.0.0.1:7000"))
        .hasMessageContaining("http://host:port");
  }

  @Test
  void everyAttemptHasOneKeyAndThoseAfterADoubtfulOneAreRepeats() throws IOException {
    client = node("429", HANG_UP, "503", "201 7").build();

    assertThat(client.send(CALL)).isEqualTo(7);

    assertThat(seen).extracting(it -> it.getFirst("Attempt")).containsExactly("1", "1", "3", "4");
    assertThat(seen)
        .extracting(it -> it.getFirst("Idempotency-Key"))
        .containsOnly(seen.getFirst().getFirst("Idempotency-Key"))
        .doesNotContainNull();
  }

  @Test
  void aRefusalIsFinalAndKeepsItsFields() throws IOException {
    client = node("502", "409 {\"code\":\"taken\",\"version\":3}").build();

    Refused refused = catchThrowableOfType(Refused.class, () -> client.send(CALL));

    assertThat(refused.code()).isEqualTo("taken");
    assertThat(refused.as(Taken.class).version()).isEqualTo(3);
  }

  @Test
  void aCallThatWasTurnedAwayWasNotRunUnlessItIsARepeat() throws IOException {
    client = node("429 {}").build();

    assertThatThrownBy(() -> client.send(CALL)).isInstanceOf(NotRun.class);
    assertThatThrownBy(() -> client.send(CALL.repeating("k"))).isInstanceOf(OutcomeUnknown.class);
  }

  @Test
  void neither401Nor429ClearsTheDoubtAboutAnEarlierAttempt() throws IOException {
    client = node("503", "401", "429 {}").build();

    OutcomeUnknown unknown = catchThrowableOfType(OutcomeUnknown.class, () -> client.send(CALL));

    assertThat(seen).hasSize(3);
    assertThat(unknown.key()).isEqualTo(seen.getFirst().getFirst("Idempotency-Key"));
  }

  @Test
  void overTlsOnlyATrustedNodeIsToldTheCredentials(@TempDir Path folder) throws Exception {
    SSLContext tls = selfSigned(folder.resolve("keys.p12"));
    var https = HttpsServer.create(ANY_PORT, 0);
    https.setHttpsConfigurator(new HttpsConfigurator(tls));
    var builder =
        serve(https, "https", "200 7").credentials(() -> Map.of("Authorization", "Bearer t"));

    try (var wary =
        Holdfast.at("https://127.0.0.1:" + https.getAddress().getPort())
            .onlyTheseNodes()
            .patience(Duration.ofSeconds(1))
            .build()) {
      assertThatThrownBy(() -> wary.send(CALL)).isInstanceOf(HoldfastException.class);
    }
    client = builder.tls(tls).build();

    assertThat(client.send(CALL)).isEqualTo(7);
    assertThat(seen).extracting(it -> it.getFirst("Authorization")).containsExactly("Bearer t");
  }

  @Test
  void itFindsTheShardThatTheClusterDoes() {
    for (int shards = 1; shards < 2_000; shards += 7) {
      assertThat(OwnerMap.shardOf("show", "s" + shards, shards))
          .isEqualTo(new ObjectAddress("show", "s" + shards).shard(new ShardMap(shards)));
    }
  }

  private Holdfast.Builder node(String... answers) throws IOException {
    return serve(HttpServer.create(ANY_PORT, 0), "http", answers);
  }

  /** Gives each answer in turn, and then the last for good. "429 {}" asks for an hour's rest. */
  private Holdfast.Builder serve(HttpServer made, String scheme, String... answers) {
    server = made;
    server.createContext(
        "/things",
        exchange -> {
          try (exchange) {
            String answer = answers[Math.min(seen.size(), answers.length - 1)];
            seen.add(exchange.getRequestHeaders());
            if (answer.equals("429 {}")) {
              exchange.getResponseHeaders().set("Retry-After", "3600");
            }
            if (!answer.equals(HANG_UP)) {
              exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), 0);
              exchange.getResponseBody().write(answer.substring(3).getBytes(UTF_8));
            }
          }
        });
    server.start();
    return Holdfast.at(scheme + "://127.0.0.1:" + server.getAddress().getPort());
  }

  private static SSLContext selfSigned(Path file) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
    command.addAll(
        List.of(
            "-genkeypair -keyalg EC -dname CN=node -ext san=ip:127.0.0.1 -storepass secret"
                .split(" ")));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "secret".toCharArray());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
