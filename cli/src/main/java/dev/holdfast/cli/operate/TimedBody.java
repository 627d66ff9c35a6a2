package dev.holdfast.cli.operate;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow.Subscription;

/**
 * Reads an answer's body, and fails once none of it has come for a while. A request's own time-out
 * ends with the answer's head, and TCP never notices a dead machine to which it has nothing to
 * send. Only silence is timed, so that a slow link gets as long as it needs.
 */
final class TimedBody implements BodySubscriber<byte[]> {
  private final BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
  private final CompletableFuture<byte[]> body = bytes.getBody().toCompletableFuture().copy();
  private final long silenceNanosMax;
  private volatile long heardAtNanos = System.nanoTime();

  TimedBody(Duration silenceMax) {
    silenceNanosMax = silenceMax.toNanos();
  }

  @Override
  public CompletionStage<byte[]> getBody() {
    return body;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    bytes.onSubscribe(subscription);
    watch(subscription);
  }

  @Override
  public void onNext(List<ByteBuffer> parts) {
    heardAtNanos = System.nanoTime();
    bytes.onNext(parts);
  }

  @Override
  public void onError(Throwable cause) {
    bytes.onError(cause);
  }

  @Override
  public void onComplete() {
    bytes.onComplete();
  }

  private void watch(Subscription subscription) {
    long leftNanos = heardAtNanos + silenceNanosMax - System.nanoTime();
    if (leftNanos > 0) {
      // The timer is dropped when the body ends, or it would keep every chunk of a backup a while.
      body.copy()
          .orTimeout(leftNanos, NANOSECONDS)
          .whenComplete((_, _) -> {
            if (!body.isDone()) {
              watch(subscription);
            }
          });
    } else if (body.completeExceptionally(new HttpTimeoutException("the answer broke off"))) {
      subscription.cancel();
    }
  }
}
