package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;

/**
 * Where everything lies among a shard's keys. Stored data depends on these bytes.
 *
 * <p>A stored key is the kind of row, the <em>label</em> of the row's object, and the rest. A label
 * is the object's hash and then its address, so a range of hashes is one range of keys in each
 * kind. Turns leave the label out of their keys, and so cannot reach another object's rows.
 *
 * <pre>
 * kind             the rest of the key                 value
 * 1 objects        part, ...                           see {@link Part}
 * 2 request keys   nothing                             the object's generations
 *                  generation, key                     fingerprint, reply
 * 3 timers         due, family, name                   nothing
 * 4 calls          destination, tenure, count          the call
 * 5 messages       an empty name, tenure, count        the envelope
 * 6 parked         name of the event                   what an operator sees
 * 7 restrictions   nothing                             why the object is suspect or stopped
 * 8 alarms         nothing                             when the object's first timer may be due
 * 9 retries        nothing                             nothing: its parked events are being retried
 * </pre>
 *
 * <p>A tenure is given by its {@linkplain Origin#ordinalOf ordinal}. Kind 0 is the {@link Head}, a
 * few rows that have no label because they hold for every object of the shard.
 */
public final class Layout {
  /**
   * The number by which disks and backups of another build are refused. Raise it with any change to
   * stored keys, values or log records.
   */
  public static final int FORMAT = 4;

  public static final Key HEAD = kind(0);
  public static final Key OBJECTS = kind(1);
  public static final Key REQUEST_KEYS = kind(2);
  public static final Key TIMERS = kind(3);
  public static final Key CALLS = kind(4);
  public static final Key MESSAGES = kind(5);
  public static final Key PARKED = kind(6);
  public static final Key RESTRICTIONS = kind(7);
  public static final Key ALARMS = kind(8);
  public static final Key RETRIES = kind(9);

  /** Is above every key of a shard. */
  public static final Key END = kind(0xFF);

  /** The parts of one object's keys. */
  public enum Part {
    /** name: the value. */
    CELL('c'),
    /** name, key: the value. */
    MAP('m'),
    /** family, name: when it is due. */
    TIMER('t'),
    /** Nothing more: how often the object has been deleted. See {@link Life}. */
    LIFE('l'),
    /** Nothing more: the schemas of the object's values. See {@link SchemaTable}. */
    SCHEMAS('S'),
    /** number, and then one of the first three parts: those, after a deletion. */
    LATER_LIVES('L'),
    /** the ordinal after which a timeline began: the number of the last question asked in it. */
    ASKED('q'),
    /** sender: the highest number accepted from it, and the places of its parked messages. */
    INBOX('i'),
    /** sender, place in the queue: the envelope. */
    PARKED('p'),
    /** idempotency key: the call and its answer. */
    PARKED_ANSWER('a');

    private final char tag;

    Part(char tag) {
      this.tag = tag;
    }

    /** Returns whether a part's tag is that of what an author stores, and not of bookkeeping. */
    public static boolean isOwnState(int tag) {
      return tag == CELL.tag || tag == MAP.tag || tag == TIMER.tag || tag == LATER_LIVES.tag;
    }

    /** Returns the prefix of this part, as a turn sees it. */
    public Key prefix() {
      return within(OBJECTS);
    }

    Key within(Key prefix) {
      return prefix.tag(tag);
    }
  }

  private Layout() {}

  /** Returns the key of the head record that describes the keys under {@code prefix}. */
  public static Key headOf(Key prefix) {
    return HEAD.raw(prefix.bytes());
  }

  /** Returns what follows the kind in each of an object's stored keys. */
  public static byte[] labelOf(ObjectAddress object) {
    var label = new Encoder();
    long hash = object.hash();
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      label.tag((int) (hash >>> shift));
    }
    object.write(label);
    return label.toBytes();
  }

  /** Returns the stored key for one that a turn of {@code object} uses. */
  public static Key qualify(ObjectAddress object, Key key) {
    return new Key(Changes.qualify(labelOf(object), key.bytes()));
  }

  /** Returns the object to which a stored key belongs. */
  public static ObjectAddress objectOf(Key stored) {
    return readObject(new Decoder(stored.bytes()));
  }

  /** Reads the kind and the label of a stored key, and leaves the rest of it in {@code stored}. */
  public static ObjectAddress readObject(Decoder stored) {
    stored.skip(1 + Long.BYTES);
    return ObjectAddress.read(stored);
  }

  static boolean isOfObject(Key key) {
    return key.bytes()[0] == OBJECTS.bytes()[0];
  }

  static boolean isRequestKey(Key key) {
    return key.bytes()[0] == REQUEST_KEYS.bytes()[0] && key.length() > 1;
  }

  /**
   * Returns a number that the keys of one map share, and the keys of any other part or kind. Two
   * tables may get the same number, which costs their scans some time.
   */
  static int tableOf(Key key) {
    byte[] bytes = key.bytes();
    int end = 1;
    if (bytes[0] == OBJECTS.bytes()[0]) {
      int part = bytes[1] == Part.LATER_LIVES.tag ? 2 + Key.numberLength(bytes[2]) : 1;
      end = part + 1 + (bytes[part] == Part.MAP.tag ? 1 + (bytes[part + 1] & 0x7F) : 0);
    }
    int table = 0;
    for (int i = 0; i < end; i++) {
      table = 31 * table + bytes[i];
    }
    return table;
  }

  private static Key kind(int tag) {
    return new Key(new byte[] {(byte) tag});
  }
}
