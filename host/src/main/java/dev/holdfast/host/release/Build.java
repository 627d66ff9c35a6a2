package dev.holdfast.host.release;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;

/**
 * One build of Holdfast. A release keeps the newest link version and format of the one before it in
 * its ranges, so that the two can share a cluster. See journal/upgrading-holdfast.md.
 *
 * @param links versions of all that nodes say to each other. A connection uses the newest that both
 *     ends have.
 * @param formats those in which it can write data folders and backups. It writes the one that the
 *     cluster has switched on, and reads every earlier one.
 */
public record Build(String release, String commit, Versions links, Versions formats) {
  /** Frames changed within versions 8 and 9, which no release has as its newest. */
  private static final Versions LINKS = new Versions(10, 18);

  private static final Versions FORMATS = new Versions(6, 16);

  /** From this format on, every node follows a deploy. */
  public static final int FORMAT_WITH_DEPLOYS = 9;

  /** From this one on, the coordinator knows who was restarted on a jar, and who rehearsed one. */
  public static final int FORMAT_WITH_RESTARTS = 12;

  /** From this one on, every node says when it has seen a deployed jar's turns succeed. */
  public static final int FORMAT_WITH_PROOFS = 14;

  /** From this one on, the coordinator knows the way back past jars that were never proved. */
  public static final int FORMAT_WITH_FALLBACKS = 16;

  public static final Build CURRENT = current();

  /** Stands for the builds that did not say what they were. */
  public static final Build UNRELEASED =
      new Build("before 0.1.0", "unknown", new Versions(1, 7), new Versions(1, 5));

  public boolean canLinkTo(Build other) {
    return links.newestSharedWith(other.links).isPresent();
  }

  /** Every release must be able to read this, so fields may only be added at the end of a znode. */
  public static Build read(Decoder in) {
    return new Build(
        in.text(),
        in.text(),
        new Versions(in.count(), in.count()),
        new Versions(in.count(), in.count()));
  }

  public void write(Encoder out) {
    out.text(release).text(commit).number(links.oldest()).number(links.newest());
    out.number(formats.oldest()).number(formats.newest());
  }

  @Override
  public String toString() {
    return "Holdfast %s (commit %s, link version %s, format %s)"
        .formatted(release, commit, links, formats);
  }

  private static Build current() {
    var built = new Properties();
    try (InputStream in =
        Objects.requireNonNull(Build.class.getResourceAsStream("/holdfast-build.properties"))) {
      built.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Build(
        built.getProperty("release", ""), built.getProperty("commit", ""), LINKS, FORMATS);
  }
}
