package dev.holdfast.runtime.serving.socket;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session's inputs that have no receipt yet. It is the sender's window of go-back-N. */
final class InputQueue {
  private static final int BATCH_BYTES = 128 << 10;
  private static final int WINDOW_BYTES = 512 << 10;

  /** No socket has this number. */
  private static final Input NOTHING = new Input.Close(0);

  private final ArrayDeque<Item> sent = new ArrayDeque<>();
  private final ArrayDeque<Item> unsent = new ArrayDeque<>();
  private long acknowledged;
  private long sentBytes;
  private long bytes;

  private record Item(Input input, @Nullable EntrySocket sender) {
    /** S3: a handshake that nobody waits for is sent no more, but must keep its number. */
    Input toSend() {
      return input instanceof Input.Open && sender != null && sender.hasEnded ? NOTHING : input;
    }
  }

  /** Returns the input's number. The sender of a message hears when it has been handled. */
  long add(Input input, @Nullable EntrySocket sender) {
    unsent.add(new Item(input, sender));
    bytes += input.weightBytes();
    return lastSent() + unsent.size();
  }

  boolean maySend() {
    return !unsent.isEmpty() && sentBytes < WINDOW_BYTES;
  }

  /** Returns the inputs that follow {@link #lastSent}, as far as a batch and the window allow. */
  List<Input> takeBatch() {
    var batch = new ArrayList<Input>();
    long limit = sentBytes + BATCH_BYTES;
    while (maySend() && sentBytes < limit) {
      Item item = unsent.remove();
      sent.add(item);
      sentBytes += item.input.weightBytes();
      batch.add(item.toSend());
    }
    return batch;
  }

  void acknowledge(long through) {
    while (acknowledged < through && !isEmpty()) {
      boolean wasSent = !sent.isEmpty();
      Item item = wasSent ? sent.remove() : unsent.remove();
      acknowledged++;
      bytes -= item.input.weightBytes();
      sentBytes -= wasSent ? item.input.weightBytes() : 0;
      if (item.sender != null && item.input instanceof Input.Data data) {
        item.sender.client.handled(data.payload().length);
      }
    }
  }

  /** Has all that was sent and is not acknowledged be sent again. */
  void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
    sentBytes = 0;
  }

  long acknowledged() {
    return acknowledged;
  }

  long lastSent() {
    return acknowledged + sent.size();
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return sent.isEmpty() && unsent.isEmpty();
  }
}
