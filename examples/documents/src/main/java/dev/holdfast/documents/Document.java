package dev.holdfast.documents;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import java.util.Map;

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

  private final Counter count;
  private final OrderedMap<Long, byte[]> updates;

  /** For each editor that has yet to send its state, the last update that it was sent first. */
  private final OrderedMap<String, Long> newcomers;

  private final Sockets editors;

  Document(Context self) {
    count = self.counter("count");
    updates = self.map("updates", Long.class, byte[].class);
    newcomers = self.map("newcomers", String.class, Long.class);
    editors = self.sockets("editors", this::heard, editor -> newcomers.remove(editor.id()));
  }

  Socket join() {
    Socket editor = editors.accept();
    updates.entries().forEach(update -> editors.send(editor, update.getValue()));
    editors.send(editor, THAT_IS_ALL);
    editors.send(editor, SEND_YOUR_STATE);
    newcomers.put(editor.id(), count.get());
    editors.sendToAll(WHO_IS_THERE);
    return editor;
  }

  private void heard(Socket editor, SocketMessage message) {
    byte[] bytes = message.bytes();
    if (message.isText() || bytes.length < 2) {
      editors.close(editor, 1003, "This is not a message of Yjs.");
    } else if (bytes[0] == AWARENESS) {
      editors.sendToAll(bytes); // A cursor has moved, which costs no write.
    } else if (bytes[0] == SYNC && (bytes[1] == STATE || bytes[1] == UPDATE)) {
      if (bytes[1] == STATE) {
        compact(editor);
      }
      bytes[1] = UPDATE;
      updates.put(count.next(), bytes);
      editors.sendToAll(bytes);
    }
  }

  /** A newcomer's state includes all that it was sent, and so takes the place of those updates. */
  private void compact(Socket editor) {
    long included = newcomers.get(editor.id()).orElse(0L);
    newcomers.remove(editor.id());
    updates.first(20_000).stream()
        .map(Map.Entry::getKey)
        .takeWhile(number -> number <= included)
        .forEach(updates::remove);
  }
}
