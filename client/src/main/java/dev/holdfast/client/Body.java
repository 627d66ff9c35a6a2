package dev.holdfast.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow.Subscriber;

/**
 * The body of one attempt, which can prove that its request never left. The JDK cannot write a
 * request's head without asking for the length of its body, even if that is empty.
 *
 * <p>The type of a failure proves nothing. A TLS handshake can fail after the request has left, if
 * the server renegotiates. And with {@code jdk.httpclient.enableAllMethodRetry}, the connection
 * that is refused may be a second one, after the first was dropped.
 */
final class Body implements BodyPublisher {
  private final BodyPublisher bytes;
  private final Runnable onLeaving;
  private boolean mayHaveLeft;
  private boolean withdrawn;

  /** {@code onLeaving} runs once the request has a connection that is ready for it. */
  Body(byte[] bytes, Runnable onLeaving) {
    this.onLeaving = onLeaving;
    this.bytes = BodyPublishers.ofByteArray(bytes);
  }

  /** Keeps the request from being sent after this, and returns whether it never was before. */
  synchronized boolean withdraw() {
    withdrawn = true;
    return !mayHaveLeft;
  }

  @Override
  public synchronized long contentLength() {
    if (withdrawn) {
      throw new IllegalStateException("the attempt was given up");
    }
    mayHaveLeft = true;
    onLeaving.run();
    return bytes.contentLength();
  }

  @Override
  public void subscribe(Subscriber<? super ByteBuffer> subscriber) {
    bytes.subscribe(subscriber);
  }
}
