package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows as of one position of its log, in files of puts.
 *
 * @param epoch of the owner that made it
 * @param millis none of the entries that it shows is dated later
 * @param parts how many files it has. The base of a log's start has none.
 * @param bytes their size before compression
 */
public record Base(long epoch, long position, long millis, int parts, long bytes) {
  /** Holds a folder for each shard. */
  public static final String FOLDER = "bases";

  private static final Pattern FORM = Pattern.compile(FOLDER + "/(\\d{1,9})/(\\d{15})-.*");

  /** Whose part a file is, and of which moment. */
  public record Owner(int shard, long millis) {}

  /** Reads a part's name. */
  public static Optional<Owner> ownerOf(String name) {
    Matcher parts = FORM.matcher(name);
    return parts.matches()
        ? Optional.of(new Owner(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))))
        : Optional.empty();
  }

  /** Reads what {@link #write} wrote. */
  public static @Nullable Base read(Decoder in) {
    return in.flag()
        ? new Base(in.number(), in.number(), in.number(), in.count(), in.number())
        : null;
  }

  /** Writes a base, or that there is none. */
  public static Encoder write(@Nullable Base base, Encoder out) {
    out.flag(base != null);
    return base == null
        ? out
        : out.number(base.epoch)
            .number(base.position)
            .number(base.millis)
            .number(base.parts)
            .number(base.bytes);
  }

  /** Returns the name of one of its files. */
  public String nameOf(Marker backup, int shard, int part) {
    return String.format(
        Locale.ROOT,
        "%s/%d/%015d-%d-%d%s.%d",
        FOLDER,
        shard,
        millis,
        epoch,
        position,
        backup.suffix(),
        part);
  }

  /** Returns this base with one more file. */
  public Base plus(int partBytes) {
    return new Base(epoch, position, millis, parts + 1, bytes + partBytes);
  }
}
