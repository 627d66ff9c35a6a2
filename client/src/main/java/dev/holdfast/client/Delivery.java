package dev.holdfast.client;

import dev.holdfast.client.HoldfastException.NotRun;
import dev.holdfast.client.HoldfastException.OutcomeUnknown;
import dev.holdfast.client.HoldfastException.Refused;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** All the attempts at one call, and what they add up to. */
final class Delivery {
  /** A paused owner has been replaced by then. It doubles, so that a slow handler gets its time. */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(2);

  private final Call<?, ?> call;
  private final Wire wire;
  private final Guide guide;
  private final long deadlineNanos;
  private final String key;
  private int attempts;
  private Duration timeout = FIRST_TIMEOUT;
  private Duration rest = Duration.ZERO;
  private Throwable trouble = new IOException("the client is closed");

  /** Whether some attempt may have run, or may yet. Only the object's answer ends the doubt. */
  private boolean inDoubt;

  Delivery(Call<?, ?> call, Wire wire, Guide guide, Duration patience) {
    this.call = call;
    this.wire = wire;
    this.guide = guide;
    deadlineNanos = System.nanoTime() + patience.toNanos();
    key = Objects.requireNonNullElseGet(call.key, () -> UUID.randomUUID().toString());
    inDoubt = call.repeat;
    attempts = call.repeat ? 1 : 0;
  }

  /** Returns the body of a success. */
  byte[] run() {
    try {
      while (!wire.isClosed() && rest.compareTo(timeLeft()) < 0) {
        Thread.sleep(rest);
        byte[] success = attempt(guide.nodeFor(call));
        if (success != null) {
          return success;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      trouble = e;
    } catch (Refused refused) {
      throw refused;
    } catch (RuntimeException e) {
      if (!inDoubt) {
        throw e;
      }
      trouble = e; // As from the supplier of credentials. The caller still needs the key.
    }
    throw inDoubt && writes() ? new OutcomeUnknown(call, key, trouble) : new NotRun(call, trouble);
  }

  private byte @Nullable [] attempt(URI node) throws InterruptedException {
    rest = Wire.backOff(attempts++);
    Duration left = timeLeft();
    var sent = wire.send(request(node), left.compareTo(timeout) < 0 ? left : timeout);
    boolean doubtedBefore = inDoubt;
    inDoubt = true;
    HttpResponse<byte[]> response;
    try {
      response = sent.get();
    } catch (ExecutionException e) {
      trouble = Objects.requireNonNullElse(e.getCause(), e);
      inDoubt = doubtedBefore || !neverLeft(trouble);
      timeout = trouble instanceof IOException ? timeout : timeout.multipliedBy(2);
      guide.failed(node);
      return null;
    }
    int status = response.statusCode();
    if (status / 100 == 2) {
      return response.body();
    }
    var refusal = new Refused(status, response.body());
    // These stop one attempt short of the object, and so say nothing of the others.
    boolean turnedAway =
        status == 429 || status == 408 || (status == 401 && doubtedBefore && writes());
    if (!turnedAway && (status < 500 || refusal.code().equals("internal_error"))) {
      throw refusal;
    }
    trouble = new IOException(node + " answered " + refusal.getMessage());
    inDoubt = doubtedBefore || !turnedAway;
    if (turnedAway) {
      rest = rest.plusSeconds(retryAfterSeconds(response));
    } else {
      guide.failed(node);
    }
    return null;
  }

  private HttpRequest.Builder request(URI node) {
    var request =
        HttpRequest.newBuilder(node.resolve(call.target))
            .method(call.route.method(), HttpRequest.BodyPublishers.ofByteArray(call.body));
    if (writes()) {
      request.header("Content-Type", "application/json");
      // The owner must save even its refusal of a repeat, so only real doubt makes this one.
      request.header("Idempotency-Key", key).header("Attempt", inDoubt ? "" + attempts : "1");
    }
    return request;
  }

  private boolean writes() {
    return !call.route.method().equals("GET");
  }

  private Duration timeLeft() {
    return Duration.ofNanos(deadlineNanos - System.nanoTime());
  }

  private static long retryAfterSeconds(HttpResponse<?> response) {
    String seconds = response.headers().firstValue("Retry-After").orElse("");
    return seconds.matches("[0-9]{1,4}") ? Long.parseLong(seconds) : 0;
  }

  private static boolean neverLeft(Throwable failure) {
    return failure instanceof ConnectException
        || failure instanceof HttpConnectTimeoutException
        || failure instanceof SSLHandshakeException;
  }
}
