package dev.holdfast.bench.provider;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Passes calls on to another provider. A cluster calls only one, and this lets a history check see
 * the payments for its own shows while the benchmark loads that cluster.
 */
public final class Referral {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI provider;

  public Referral(URI provider) {
    this.provider = provider;
  }

  /** What the other provider says. Retrying is left to the cluster. */
  CompletableFuture<Till.Verdict> ask(String path, String key, String body) {
    var request =
        HttpRequest.newBuilder(provider.resolve(path))
            .timeout(PATIENCE)
            .header("Idempotency-Key", key)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(Referral::verdictOf)
        .exceptionally(_ -> Till.Verdict.FAILED);
  }

  private static Till.Verdict verdictOf(HttpResponse<String> answer) {
    return Arrays.stream(Till.Verdict.values())
        .filter(it -> it.status() == answer.statusCode() && it.json().equals(answer.body()))
        .findFirst()
        .orElse(Till.Verdict.FAILED);
  }
}
