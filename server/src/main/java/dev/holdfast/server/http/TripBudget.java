package dev.holdfast.server.http;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the two queues between one HTTP thread and the node's loop, for when either of them falls
 * behind. The node refuses sooner, by finer measures. A request counts here until it is answered,
 * even if its client has gone.
 */
final class TripBudget {
  /** A smaller response is covered by its request's charge, so the threads share no counter. */
  private static final int SMALL_BYTES = 1 << 10;

  /** A listing's request is tiny, but it gathers a page of ids, and copies them as it goes. */
  private static final int LISTING_BYTES = 1 << 20;

  private final long bytesMax;
  private final AtomicLong responseBytes = new AtomicLong();
  private long requestBytes;
  private long listingBytes;

  TripBudget(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Charges a request if there is room for it. Call it on the HTTP thread. */
  boolean takeRequest(ObjectRequest request) {
    if (requestBytes >= bytesMax || (request.isListing() && listingBytes >= bytesMax)) {
      return false;
    }
    requestBytes += request.weightBytes();
    listingBytes += request.isListing() ? LISTING_BYTES : 0;
    return true;
  }

  /** Charges a response if there is room for it. Call it on the node's loop. */
  boolean takeResponse(Response response) {
    int bytes = response.sizeBytes();
    if (bytes > SMALL_BYTES) {
      long held = responseBytes.get();
      if (held > 0 && held + bytes > bytesMax / 2) {
        return false;
      }
      responseBytes.addAndGet(bytes);
    }
    return true;
  }

  /** Ends both charges. Call it on the HTTP thread. */
  void giveBack(ObjectRequest request, Response response) {
    requestBytes -= request.weightBytes();
    listingBytes -= request.isListing() ? LISTING_BYTES : 0;
    if (response.sizeBytes() > SMALL_BYTES) {
      responseBytes.addAndGet(-response.sizeBytes());
    }
  }
}
