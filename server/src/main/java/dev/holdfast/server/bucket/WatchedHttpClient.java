package dev.holdfast.server.bucket;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/**
 * Ends a request that has fallen silent, and never one that is merely slow. A socket's own time-out
 * covers no write, and takes a body that is still draining from the kernel's buffers for silence.
 */
final class WatchedHttpClient implements SdkHttpClient {
  /** What has been written and not answered is given time to drain at this pace. */
  private static final long DRAINED_BYTES_PER_SECOND = 64 << 10;

  /** More than a reader of the backup has under way, so that no request waits for another. */
  private static final int CONNECTIONS_MAX = 256;

  private static final int LOOKS_PER_SILENCE = 10;

  private final long silenceNanosMax;
  private final SdkHttpClient client;
  private final Set<Exchange> underWay = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService watch =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("bucket").daemon().factory());

  WatchedHttpClient(Duration silenceMax) {
    silenceNanosMax = silenceMax.toNanos();
    client =
        Apache5HttpClient.builder()
            .connectionTimeout(silenceMax)
            .socketTimeout(Duration.ZERO)
            .maxConnections(CONNECTIONS_MAX)
            .build();
    long nanos = silenceNanosMax / LOOKS_PER_SILENCE;
    var _ =
        watch.scheduleWithFixedDelay(
            () -> underWay.forEach(Exchange::endIfSilent), nanos, nanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new Exchange(request);
  }

  /** Requests that are under way fail at once. */
  @Override
  public void close() {
    watch.shutdownNow();
    underWay.forEach(Exchange::abort);
    client.close();
  }

  private final class Exchange implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;
    private final AtomicLong unansweredBytes = new AtomicLong();
    private volatile long movedAtNanos = System.nanoTime();
    private volatile boolean wasSilent;

    Exchange(HttpExecuteRequest given) {
      var watched = HttpExecuteRequest.builder().request(given.httpRequest());
      given.contentStreamProvider().map(this::watched).ifPresent(watched::contentStreamProvider);
      request = client.prepareRequest(watched.build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      underWay.add(this);
      AbortableInputStream body = null;
      try {
        HttpExecuteResponse answer = request.call();
        unansweredBytes.set(0);
        movedAtNanos = System.nanoTime();
        body =
            answer
                .responseBody()
                .map(it -> AbortableInputStream.create(new Body(it, /* isAnswer= */ true), it))
                .orElse(null);
        return HttpExecuteResponse.builder()
            .response(answer.httpResponse())
            .responseBody(body)
            .build();
      } catch (IOException failure) {
        throw explained(failure);
      } finally {
        if (body == null) {
          underWay.remove(this);
        }
      }
    }

    @Override
    public void abort() {
      underWay.remove(this);
      request.abort();
    }

    void endIfSilent() {
      long drainNanos = TimeUnit.SECONDS.toNanos(unansweredBytes.get() / DRAINED_BYTES_PER_SECOND);
      if (System.nanoTime() - movedAtNanos > silenceNanosMax + drainNanos) {
        wasSilent = true;
        abort();
      }
    }

    private ContentStreamProvider watched(ContentStreamProvider body) {
      return () -> new Body(body.newStream(), /* isAnswer= */ false);
    }

    private IOException explained(IOException failure) {
      if (!wasSilent) {
        return failure;
      }
      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - movedAtNanos);
      var silence = new SocketTimeoutException("the store was silent for " + seconds + " s");
      silence.addSuppressed(failure);
      return silence;
    }

    private final class Body extends FilterInputStream {
      private final boolean isAnswer;

      Body(InputStream bytes, boolean isAnswer) {
        super(bytes);
        this.isAnswer = isAnswer;
      }

      @Override
      public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        try {
          int count = in.read(into, offset, length);
          movedAtNanos = System.nanoTime();
          unansweredBytes.addAndGet(isAnswer ? 0 : Math.max(0, count));
          return count;
        } catch (IOException failure) {
          throw explained(failure);
        }
      }

      @Override
      public void close() throws IOException {
        try {
          in.close();
        } finally {
          if (isAnswer) {
            underWay.remove(Exchange.this);
          }
        }
      }
    }
  }
}
