package dev.holdfast.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

@Timeout(300)
class WatchedHttpClientTest {
  private static final Duration SILENCE = Duration.ofSeconds(3);

  @Test
  void anAnswerThatTricklesIsReadHoweverLongItTakes() throws IOException {
    int bytes = 50;
    try (var store =
        new FakeStore(it -> {
          it.write(FakeStore.headOf(200, bytes));
          for (int i = 0; i < bytes; i++) {
            Thread.sleep(SILENCE.multipliedBy(2).dividedBy(bytes));
            it.write("x");
          }
        })) {
      assertThat(send(store, 0)).hasSize(bytes);
    }
  }

  @Test
  void aLargeBodyIsGivenTimeToDrainFromAProxy() throws IOException {
    try (var store =
        new FakeStore(it -> {
          it.in().skipNBytes(it.length());
          Thread.sleep(SILENCE.multipliedBy(2));
          it.write(FakeStore.headOf(200, 1) + "x");
        })) {
      assertThat(send(store, 8 << 20)).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nx"})
  void silenceEndsARequestBeforeItsAnswerOrWithinIt(String lastWords) throws IOException {
    try (var store =
        new FakeStore(it -> {
          it.write(lastWords);
          it.in().readAllBytes();
        })) {
      assertThatIOException().isThrownBy(() -> send(store, 10)).withMessageContaining("silent");
    }
  }

  private static byte[] send(FakeStore store, int bytes) throws IOException {
    var request =
        HttpExecuteRequest.builder()
            .request(
                SdkHttpRequest.builder()
                    .uri(store.endpoint())
                    .method(SdkHttpMethod.PUT)
                    .putHeader("Content-Length", String.valueOf(bytes))
                    .build())
            .contentStreamProvider(ContentStreamProvider.fromByteArray(new byte[bytes]))
            .build();
    try (var client = new WatchedHttpClient(SILENCE);
        InputStream body = client.prepareRequest(request).call().responseBody().orElseThrow()) {
      return body.readAllBytes();
    }
  }
}
