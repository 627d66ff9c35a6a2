package dev.holdfast.documents;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.api.Timers;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * One shared document of up to 1 MiB. Yjs's updates merge in any order, so this stores and relays
 * them without reading them, and trusts its editors to send good ones.
 */
final class Document {
  // A message of y-protocols begins with its kind, and one of the kind SYNC goes on with a step.
  private static final byte SYNC = 0;
  private static final byte AWARENESS = 1;
  private static final byte STATE = 1;
  private static final byte UPDATE = 2;

  private static final byte[] THAT_IS_ALL = {SYNC, STATE, 2, 0, 0};
  private static final byte[] SEND_YOUR_STATE = {SYNC, 0, 1, 0};
  private static final byte[] WHO_IS_THERE = {3};

  /** A turn may send only so much, and any number of updates may be stored. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final int PAGE_UPDATES = 5_000;
  private static final int REMOVALS_MAX = 20_000;

  /** The next page follows when an editor says that it is there, or else after this long. */
  private static final Duration PAGE_PAUSE = Duration.ofSeconds(2);

  private final Counter count;
  private final OrderedMap<Long, byte[]> updates;

  /** For each editor that has yet to send its state, the last update that it was sent first. */
  private final OrderedMap<String, Long> newcomers;

  /** For each editor that has yet to be sent some pages, the last update that it was sent. */
  private final OrderedMap<String, Long> readers;

  private final Timers nextPage;
  private final Sockets editors;

  Document(Context self) {
    count = self.counter("count");
    updates = self.map("updates", Long.class, byte[].class);
    newcomers = self.map("newcomers", String.class, Long.class);
    readers = self.map("readers", String.class, Long.class);
    nextPage = self.timers("nextPage", id -> sendNextPage(new Socket(id)));
    editors = self.sockets("editors", this::heard, this::left);
  }

  Socket join() {
    Socket editor = editors.accept();
    sendPage(editor, 0);
    editors.sendToAll(WHO_IS_THERE);
    return editor;
  }

  private void left(Socket editor) {
    newcomers.remove(editor.id());
    readers.remove(editor.id());
  }

  private void heard(Socket editor, SocketMessage message) {
    byte[] bytes = message.bytes();
    if (message.isText() || bytes.length < 2) {
      editors.close(editor, 1003, "This is not a message of Yjs.");
    } else if (bytes[0] == AWARENESS) {
      editors.sendToAll(bytes); // A cursor has moved, which costs no write.
      sendNextPage(editor);
    } else if (bytes[0] == SYNC && bytes[1] == UPDATE) {
      store(bytes);
    } else if (bytes[0] == SYNC && bytes[1] == STATE) {
      bytes[1] = UPDATE;
      store(bytes);
      compact(editor);
    }
  }

  private void sendNextPage(Socket editor) {
    readers.get(editor.id()).ifPresent(sent -> sendPage(editor, sent));
  }

  private void sendPage(Socket editor, long after) {
    long sent = after;
    for (int i = 0, bytes = 0; sent < count.get() && i < PAGE_UPDATES && bytes < PAGE_BYTES; i++) {
      var update = updates.after(sent, 1).getFirst();
      editors.send(editor, update.getValue());
      sent = update.getKey();
      bytes += update.getValue().length;
    }
    if (sent < count.get()) {
      readers.put(editor.id(), sent);
      editors.send(editor, WHO_IS_THERE);
      nextPage.set(editor.id(), PAGE_PAUSE);
    } else {
      readers.remove(editor.id());
      editors.send(editor, THAT_IS_ALL);
      editors.send(editor, SEND_YOUR_STATE);
      newcomers.put(editor.id(), sent);
    }
  }

  /** Editors who return together mostly have the same state, of which one copy will do. */
  private void store(byte[] update) {
    if (updates.get(count.get()).filter(last -> Arrays.equals(last, update)).isEmpty()) {
      updates.put(count.next(), update);
      editors.sendToAll(update);
    }
  }

  /** A newcomer's state, now the last update, takes the place of all that it was sent. */
  private void compact(Socket editor) {
    long included = Math.min(newcomers.get(editor.id()).orElse(0L), count.get() - 1);
    newcomers.remove(editor.id());
    long first = updates.first(1).getFirst().getKey();
    LongStream.rangeClosed(first, included).limit(REMOVALS_MAX).forEach(updates::remove);
  }
}
