package dev.holdfast.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.host.folder.FolderRefusedException;
import dev.holdfast.host.release.Build;
import dev.holdfast.replication.cluster.NodeId;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Whose disk a data folder is. It is text, so that an operator can read it, and ends in a checksum,
 * so that a flipped bit is not taken for another cluster, another disk or a newer format.
 */
record DiskIdentity(String clusterId, NodeId node, long disk, int format) {
  private static final String HEADING = "holdfast data folder, format ";

  private static final Pattern FIELDS =
      Pattern.compile(
          HEADING + "([1-9][0-9]{0,5})\ncluster (.*)\nnode (.*)\ndisk ([0-9a-f]{16})\n");

  private static final int CHECKSUM_LINE_BYTES = checksumLine(new byte[0]).length();

  /**
   * A new disk has the oldest format that this build writes, until its cluster asks for another.
   */
  DiskIdentity(String clusterId, NodeId node, long disk) {
    this(clusterId, node, disk, Build.CURRENT.formats().oldest());
  }

  /**
   * Empty if the bytes are damaged.
   *
   * @throws FolderRefusedException if they are intact, but of a format that this version does not
   *     know
   */
  static Optional<DiskIdentity> decode(byte[] bytes) throws FolderRefusedException {
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - CHECKSUM_LINE_BYTES));
    String text = new String(body, UTF_8);
    if (!new String(bytes, UTF_8).equals(text + checksumLine(body))) {
      return Optional.empty();
    }
    var fields = FIELDS.matcher(text);
    int newest = Build.CURRENT.formats().newest();
    if (!fields.matches() || Integer.parseInt(fields.group(1)) > newest) {
      throw new FolderRefusedException(
          "the data folder says \"%s\", but this version reads nothing after \"%s\""
              .formatted(text.lines().findFirst().orElse(""), HEADING + newest));
    }
    long disk = Long.parseUnsignedLong(fields.group(4), 16);
    return Optional.of(
        new DiskIdentity(
            fields.group(2), new NodeId(fields.group(3)), disk, Integer.parseInt(fields.group(1))));
  }

  byte[] encode() {
    String text =
        HEADING + format + "\ncluster %s\nnode %s\ndisk %016x\n".formatted(clusterId, node, disk);
    return (text + checksumLine(text.getBytes(UTF_8))).getBytes(UTF_8);
  }

  static String checksumLine(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return "crc32c %08x\n".formatted(checksum.getValue());
  }
}
