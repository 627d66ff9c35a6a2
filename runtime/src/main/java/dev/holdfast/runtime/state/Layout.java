package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import java.nio.ByteBuffer;

/**
 * Where everything lies among a shard's keys. Stored data depends on these bytes.
 *
 * <p>A key's first byte is its kind. In the store, an object's <em>label</em> comes next: its hash,
 * type and id. So a range of hashes is one range of keys in each kind. The object itself uses the
 * keys given here, which leave the label out.
 *
 * <pre>
 * 0       head          no label      what a new owner reads before it serves
 * 1 to 7                              the layout of formats 1 to 5, until it is converted
 * 8       state         table, key    cells, maps, and what describes them
 * 9       work          table, key    calls, messages, timers and parked events
 * 10      wake                        when the object next has work
 * 11      directory     no label      the objects of each type
 * 12      attention     what, name    what an operator is shown
 * 13-15   request keys  generation, key
 * 16      restrictions                why the object is suspect or stopped
 * 17      unsent        no label      the entries that a continuous backup has yet to upload
 * </pre>
 */
public final class Layout {
  public static final Key HEAD = space(0);

  /** See {@link Origin}. */
  static final Key ORIGIN = HEAD.tag(0);

  /** The present generation of request keys, and its age. */
  public static final Key KEY_GENERATION = HEAD.tag(2);

  /** The last epoch whose owner lived for long. */
  public static final Key LASTING_EPOCH = HEAD.tag(7);

  /** Object: nothing. Its parked events are being retried. */
  public static final Key REPLAYS = HEAD.tag(6);

  /** Object: nothing. A former owner may still send a call that it has withdrawn. From format 7. */
  public static final Key WITHDRAWALS = HEAD.tag(8);

  /** The dates of all the dated request keys that the shard has ever had. From format 8. */
  public static final Key KEY_DATES = HEAD.tag(12);

  /** What a continuous backup keeps in a shard's head. A restore leaves it out. */
  public static final Key BACKUP = HEAD.tag(0x20);

  /** The time of the last entry. */
  public static final Key BACKUP_CLOCK = BACKUP.tag(0);

  /** How far the shard has been uploaded. */
  public static final Key BACKUP_LEDGER = BACKUP.tag(1);

  /** Shard, epoch: word of a new owner that this shard has heard from. */
  public static final Key BACKUP_NOTICES = BACKUP.tag(2);

  /**
   * After which position all entries are among the {@link #UNSENT}, and their size. From format 12.
   */
  public static final Key BACKUP_BACKLOG = BACKUP.tag(3);

  /** The newest moment that could be restored when it was last looked for. From format 12. */
  public static final Key BACKUP_VERDICT = BACKUP.tag(4);

  /** What a load reads, in this order, as far as the object is small. */
  public static final Key STATE = space(8);

  /** The table of the runtime's own few rows. */
  private static final Key PREAMBLE = STATE.tag(0);

  /** The object's {@link Life}, and then its {@link Catalog}. */
  public static final Key LIFE = PREAMBLE.tag(0);

  /** What the object has among the {@link #WORK}. */
  public static final Key WORK_SUMMARY = PREAMBLE.tag(2);

  /** See {@link SchemaTable}. */
  public static final Key SCHEMAS = PREAMBLE.tag(3);

  /** The ordinal after which a timeline began: the number of the last question asked in it. */
  public static final Key ASKED = PREAMBLE.tag(4);

  /** Name: the value. */
  public static final Key CELLS = STATE.tag('c');

  /**
   * Feed: its version. These cells are kept together, so that a jar finds even those of feeds that
   * it does not declare. No other cell has an empty name.
   */
  public static final Key FEED_VERSIONS = CELLS.name("");

  /** The prefix of a map: the key below which that map is empty. See {@link Floors}. */
  static final Key FLOORS = STATE.tag('f');

  /** Sender: the highest number accepted from it, and the places of its parked messages. */
  public static final Key MARKS = STATE.tag('i');

  /** Name, key: the value. */
  public static final Key MAPS = STATE.tag('m');

  /** The object's sockets, their sessions, and what it has yet to see delivered to them. */
  public static final Key SOCKETS = STATE.tag('s');

  /** Sender: the spans of numbers, below its mark, of which no message was accepted. */
  public static final Key GAPS = STATE.tag('x');

  /** Outboxes, schedules and parked events. The next byte names the table. */
  public static final Key WORK = space(9);

  /** Sender, place in the queue: the envelope. */
  public static final Key PARKED_MESSAGES = WORK.tag('p');

  /** The rows that an author's timers have by their names. */
  public static final Key TIMER_NAMES = WORK.tag(0x40);

  /** One row, while the object has work. */
  public static final Key WAKE = space(10);

  /** Type, hash, id: nothing. These keys have no label, so that one type's lie together. */
  public static final Key DIRECTORY = space(11);

  /** What a new owner or an operator must know of an object. The next byte says what. */
  public static final Key ATTENTION = space(12);

  /** The first of the kinds that the generations of request keys take in turn. */
  public static final Key REQUEST_KEYS = space(13);

  /** Is above every request key. */
  public static final Key REQUEST_KEYS_END = space(16);

  /** One row, while the object is suspect or stopped. A new owner reads them all. */
  public static final Key RESTRICTIONS = space(16);

  /**
   * Position: that entry of the shard's log. No backup has these rows, which come last. From format
   * 12.
   */
  public static final Key UNSENT = space(17);

  /** Is above every key of a shard. */
  public static final Key END = space(0xFF);

  // Each write is tested against these, and the compiler takes no field of a key for a constant.
  private static final int STATE_KIND = STATE.kind();
  private static final int DIRECTORY_KIND = DIRECTORY.kind();
  private static final int UNSENT_KIND = UNSENT.kind();
  private static final int FIRST_REQUEST_KIND = REQUEST_KEYS.kind();
  private static final int END_REQUEST_KIND = REQUEST_KEYS_END.kind();
  private static final long MAPS_BYTES = MAPS.firstWord() >>> (Long.SIZE - 2 * Byte.SIZE);

  private Layout() {}

  /** Returns the key under which the store has what {@code object} calls {@code key}. */
  public static Key qualify(ObjectAddress object, Key key) {
    return new Key(Changes.qualify(labelOf(object), key.bytes()));
  }

  /** Returns the object that a key of the store belongs to. */
  public static ObjectAddress objectOf(Key qualified) {
    return ObjectAddress.read(afterHash(qualified));
  }

  /** Returns what its object calls a key of the store. */
  public static Key unqualify(Key qualified) {
    Decoder in = afterHash(qualified);
    in.skip(in.length());
    in.skip(in.length());
    return space(qualified.bytes()[0]).raw(in.raw(in.remaining()));
  }

  /** Returns the label of an object's keys and sections: its hash, its type and its id. */
  public static byte[] labelOf(ObjectAddress object) {
    var out = new Encoder(Long.BYTES + 2 + object.type().length() + object.id().length());
    object.write(out.raw(hashOf(object)));
    return out.toBytes();
  }

  static byte[] hashOf(ObjectAddress object) {
    return ByteBuffer.allocate(Long.BYTES).putLong(object.stableHash()).array();
  }

  private static Decoder afterHash(Key qualified) {
    var in = new Decoder(qualified.bytes());
    in.skip(1 + Long.BYTES);
    return in;
  }

  /** Returns an object's key in the {@link #DIRECTORY}. */
  public static Key listingOf(ObjectAddress object) {
    return DIRECTORY.name(object.type()).raw(hashOf(object)).text(object.id());
  }

  /** Returns the prefix of an object's request keys of one generation. */
  public static Key requestKeysOf(long generation) {
    return kindOfGeneration(generation).number(generation);
  }

  /** Returns the prefix, in the store, of all the request keys of one generation. */
  public static Key kindOfGeneration(long generation) {
    int first = REQUEST_KEYS.kind();
    return space(first + Math.floorMod(generation, REQUEST_KEYS_END.kind() - first));
  }

  /**
   * Returns whether a key of the store lies where builds before the release of 0.1.0 kept the rows
   * of the {@link #PREAMBLE}. They called their layout format 6 too, and nothing converts it.
   */
  public static boolean isOfAPreRelease(Key qualified) {
    if (!qualified.startsWith(STATE)) {
      return false;
    }
    Key key = unqualify(qualified);
    return key.equals(PREAMBLE) || key.isIn(STATE.tag(2), STATE.tag(5));
  }

  static boolean isRequestKey(Key key) {
    return key.kind() >= FIRST_REQUEST_KIND && key.kind() < END_REQUEST_KIND;
  }

  static boolean isInAMap(Key key) {
    return key.firstWord() >>> (Long.SIZE - 2 * Byte.SIZE) == MAPS_BYTES;
  }

  static long generationOf(Key requestKey) {
    return Key.readNumber(requestKey.after(REQUEST_KEYS));
  }

  /** Returns whether the store has this key with its object's label after the first byte. */
  static boolean isLabelled(Key key) {
    return key.kind() >= STATE_KIND && key.kind() != DIRECTORY_KIND && key.kind() != UNSENT_KIND;
  }

  static boolean isReadByTurns(Key key) {
    return key.kind() != DIRECTORY_KIND;
  }

  /** Returns the prefix of the table that one of an object's keys lies in. */
  static Key tableOf(Key key) {
    if (isInAMap(key)) {
      var in = new Decoder(key.bytes());
      in.skip(MAPS.length());
      in.skip(in.length());
      return key.first(key.length() - in.remaining());
    } else if (isRequestKey(key)) {
      return requestKeysOf(generationOf(key));
    }
    return key.first(key.startsWith(STATE) || key.startsWith(WORK) ? 2 : 1);
  }

  /** Returns a number that is the same for all keys of a table, with most entropy at the top. */
  static int tableHashOf(Key key) {
    long word = key.firstWord();
    int nameLength = (int) (word >>> (Long.SIZE - 3 * Byte.SIZE)) & 0xFF;
    int bytes = isInAMap(key) ? Math.min(Long.BYTES, 3 + nameLength) : 2;
    return (int) (((word >>> (Long.SIZE - Byte.SIZE * bytes)) * KeyHash.ODD) >>> Integer.SIZE);
  }

  private static Key space(int tag) {
    return new Key(new byte[] {(byte) tag});
  }
}
