package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What one node uploads at one time: a header, and then blocks of entries. Each is {@link Sealed}
 * by itself, so that one shard can be read without the rest.
 */
public record LogFile(LogName name, Header header, List<Block> blocks) {
  /** Shards with few entries share a block, which compresses better. */
  private static final int BLOCK_BYTES = 256 << 10;

  /** Most headers come with the first read. */
  private static final int FIRST_READ_BYTES = 8 << 10;

  /**
   * All but the entries.
   *
   * @param frontierMillis the moment for which the run's claims now hold
   * @param format the stored format that the cluster had reached
   * @param schemas the encoded history of the cluster's jars. It is empty unless that has changed,
   *     or the file is a roll.
   * @param schemasSinceMillis that history was not known at this moment
   * @param released shards whose claims ended with the file before
   */
  public record Header(
      long frontierMillis,
      int format,
      byte[] schemas,
      long schemasSinceMillis,
      List<Notice> notices,
      List<Integer> released,
      List<Claim> claims) {
    private static Header read(Decoder in) {
      return new Header(
          in.number(),
          in.count(),
          in.bytes(),
          in.number(),
          in.list(Notice::read),
          in.list(Decoder::count),
          in.list(Claim::read));
    }

    private Encoder write(Encoder out) {
      out.number(frontierMillis).number(format).bytes(schemas).number(schemasSinceMillis);
      out.list(notices, Notice::write).list(released, (shard, to) -> to.number(shard));
      return out.list(claims, Claim::write);
    }
  }

  /** Where in a file some spans' entries lie. */
  public record Block(LogName file, long offset, int length, List<Span> spans) {
    /** Returns whether another lies in the same place. */
    public boolean isAt(Block other) {
      return offset == other.offset && file.equals(other.file);
    }

    /** Returns its bytes as they lie in the file. */
    public byte[] fetch(Bucket bucket) throws IOException {
      return Sealed.fetch(bucket, file.toString(), offset, length);
    }

    /** Returns the entries of each span in turn, from what {@link #fetch} gave. */
    public List<List<byte[]>> open(byte[] sealed, Compression compression) throws IOException {
      String name = file.toString();
      var in = new Decoder(Sealed.open(name, sealed, compression));
      var all = new ArrayList<List<byte[]>>();
      while (in.hasMore()) {
        all.add(in.list(Decoder::bytes));
      }
      if (all.size() != spans.size()) {
        throw new DamagedFileException(name, "is damaged: a block is out of its place");
      }
      return all;
    }
  }

  /** A span, with its entries. */
  public record Filled(Span span, List<byte[]> entries) {}

  /** Returns whether it only moves the frontier. */
  public boolean isEmpty() {
    return Stream.of(blocks, header.notices, header.released, header.claims)
        .allMatch(List::isEmpty);
  }

  /** Returns the bytes of a file. */
  public static byte[] encode(
      LogName name, Header header, List<Filled> spans, Compression compression) {
    var table = new Encoder();
    var body = new Encoder();
    for (int next = 0; next < spans.size(); ) {
      int first = next;
      int bytes = 0;
      while (next < spans.size() && bytes < BLOCK_BYTES) {
        for (byte[] entry : spans.get(next++).entries) {
          bytes += entry.length + Integer.BYTES;
        }
      }
      var block = new Encoder(bytes + Integer.BYTES * (next - first));
      List<Filled> within = spans.subList(first, next);
      within.forEach(it -> block.list(it.entries, (entry, out) -> out.bytes(entry)));
      byte[] sealed = Sealed.seal(name.toString(), block.toBytes(), compression);
      table.number(sealed.length).list(within, (it, out) -> it.span.write(out));
      body.raw(sealed);
    }
    byte[] plain = header.write(new Encoder()).raw(table.toBytes()).toBytes();
    byte[] head = Sealed.seal(name.toString(), plain, compression);
    return new Encoder(head.length + body.size()).raw(head).raw(body.toBytes()).toBytes();
  }

  /** Reads all of a file but its entries. */
  public static LogFile read(Bucket bucket, LogName name, Compression compression)
      throws IOException {
    String text = name.toString();
    byte[] start = bucket.get(text, 0, FIRST_READ_BYTES);
    if (start != null && Sealed.lengthOf(text, start) > start.length) {
      start = bucket.get(text, 0, Sealed.lengthOf(text, start));
    }
    var in = new Decoder(Sealed.open(text, start, compression));
    Header header = Header.read(in);
    var blocks = new ArrayList<Block>();
    for (long offset = Sealed.lengthOf(text, Objects.requireNonNull(start)); in.hasMore(); ) {
      blocks.add(new Block(name, offset, in.count(), in.list(Span::read)));
      offset += blocks.getLast().length;
    }
    return new LogFile(name, header, blocks);
  }
}
