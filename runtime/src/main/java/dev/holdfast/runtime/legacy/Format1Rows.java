package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.upgrade.Declaration.Kind;
import dev.holdfast.runtime.upgrade.JarSchema;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of backup format 1 into those of format 2, which every later build reads. Both
 * layouts are frozen, so their tags are spelled out here. Give every row of the backup to {@link
 * #findMessages}, then to {@link #findHandled}, and then to {@link #convert}.
 */
public final class Format1Rows {
  static final int MESSAGES = 5;
  private static final int HEAD = 0;
  private static final int OBJECTS = 1;
  private static final int REQUEST_KEYS = 2;
  private static final int CALLS = 4;
  private static final int PARKING_NOTICES = 6;
  private static final int FIRST_REFUSAL_STATUS = 400;
  private static final String RECENT = ".recent";

  private final Format1Values values;
  private final Format1Messages messages;
  private @Nullable ObjectAddress lastGivenSchemas;

  /** The jar must declare each record's components in the order that they were stored in. */
  public Format1Rows(JarSchema jar) {
    values = new Format1Values(jar);
    messages = new Format1Messages(values);
  }

  /** The first pass, which finds the messages in outboxes and those that are parked. */
  public void findMessages(Key key, byte[] value) {
    var in = new Decoder(key.bytes());
    int space = in.tag();
    if (space == MESSAGES || (space == OBJECTS && isPart('p', ObjectAddress.read(in), key))) {
      messages.add(value);
    }
  }

  /** The second pass, which finds out which of them have been handled. */
  public void findHandled(Key key, byte[] value) {
    var in = new Decoder(key.bytes());
    if (in.tag() == OBJECTS) {
      ObjectAddress receiver = ObjectAddress.read(in);
      if (in.tag() == 'i') {
        messages.dropHandled(ObjectAddress.read(in), receiver, new Decoder(value));
      }
    }
  }

  /** The third pass, which gives {@code out} the rows that take this one's place. */
  public void convert(Key key, byte[] value, BiConsumer<Key, byte[]> out) {
    var in = new Decoder(key.bytes());
    switch (in.tag()) {
      case HEAD -> {
        // The restore writes a new origin, and the outbox's floor would hide the new numbers.
        if (in.hasMore() && in.tag() != MESSAGES) {
          out.accept(key, value);
        }
      }
      case OBJECTS -> convertObjectRow(key, in, value, out);
      case REQUEST_KEYS -> convertRequestKey(key, in, new Decoder(value), out);
      case CALLS -> convertCall(key, new Decoder(value), out);
      case MESSAGES, PARKING_NOTICES -> {}
      default -> out.accept(key, value);
    }
  }

  /** Gives {@code out} the rows of one shard's open messages. */
  public void finishShard(Predicate<ObjectAddress> isInShard, BiConsumer<Key, byte[]> out) {
    messages.write(isInShard, out);
  }

  static Key space(int tag) {
    return new Key(new byte[] {(byte) tag});
  }

  static Key partOf(ObjectAddress object, char part) {
    return space(OBJECTS).address(object).tag(part);
  }

  private static boolean isPart(char part, ObjectAddress object, Key key) {
    Key prefix = partOf(object, part);
    return key.isIn(prefix, prefix.end());
  }

  private void convertObjectRow(Key key, Decoder in, byte[] value, BiConsumer<Key, byte[]> out) {
    ObjectAddress object = ObjectAddress.read(in);
    int part = in.tag();
    if (part == 'L') { // A life after a deletion.
      Key.readNumber(in);
      part = in.tag();
    }
    switch (part) {
      case 'c' -> convertCell(object, readSoFar(key, in), in.text(), value, out);
      case 'm' -> convertEntry(object, key, in.text(), value, out);
      case 's', 'i', 'p' -> {} // Messages sent, accepted and parked.
      default -> out.accept(key, value);
    }
  }

  private void convertCell(
      ObjectAddress object, Key cells, String name, byte[] value, BiConsumer<Key, byte[]> out) {
    if (values.isFeed(object.type(), name)) {
      out.accept(cells.name("").name(name), values.feedVersion(value));
    } else {
      giveSchemas(object, out);
      out.accept(cells.name(name), values.state(Kind.CELL, object.type(), name, value));
    }
  }

  /** A feed's recent changes only spare its relays a whole view, so they are left out. */
  private void convertEntry(
      ObjectAddress object, Key key, String map, byte[] value, BiConsumer<Key, byte[]> out) {
    if (!map.endsWith(RECENT)
        || !values.isFeed(object.type(), map.substring(0, map.length() - RECENT.length()))) {
      giveSchemas(object, out);
      out.accept(key, values.state(Kind.MAP, object.type(), map, value));
    }
  }

  /** Its caller becomes anonymous. A refusal is now kept as its difference from a template. */
  private static void convertRequestKey(
      Key key, Decoder inKey, Decoder in, BiConsumer<Key, byte[]> out) {
    var kept = new Encoder().number(in.number()).number(0);
    int status = in.count();
    kept.number(status);
    if (status >= FIRST_REFUSAL_STATUS) {
      Key prefix =
          space(REQUEST_KEYS).number(Key.readNumber(inKey)).address(ObjectAddress.read(inKey));
      out.accept(prefix.tag(0).tag(0), new byte[] {'{'});
      kept.number(0).number(0);
    }
    out.accept(key, kept.bytes(in.bytes()).toBytes());
  }

  private void convertCall(Key key, Decoder in, BiConsumer<Key, byte[]> out) {
    var call = new Encoder();
    ObjectAddress caller = ObjectAddress.read(in);
    caller.write(call);
    String handler = in.text();
    call.text(handler).number(in.number()).number(in.number()).text(in.text());
    byte[] json = in.bytes();
    values.writeCall(caller.type(), handler, json, call.bytes(json));
    giveSchemas(caller, out);
    out.accept(key, call.raw(in.raw(in.remaining())).toBytes());
  }

  private void giveSchemas(ObjectAddress object, BiConsumer<Key, byte[]> out) {
    if (!object.equals(lastGivenSchemas)) {
      lastGivenSchemas = object;
      out.accept(partOf(object, 'S'), values.schemaTable(object.type()));
    }
  }

  private static Key readSoFar(Key key, Decoder in) {
    return new Key(Arrays.copyOf(key.bytes(), key.length() - in.remaining()));
  }
}
