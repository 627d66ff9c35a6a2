package dev.holdfast.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.server.disk.DataFolder.RefusedException;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Whose disk a data folder is. It is text, so that an operator can read it, and ends in a checksum,
 * so that a flipped bit is not taken for another cluster, another disk or a newer format.
 */
record DiskIdentity(String clusterId, NodeId node, long disk) {
  private static final String FORMAT = "holdfast data folder, format 6\n";

  /** Formats 2 to 6 only added kinds of record and row, so an earlier folder is read as it is. */
  private static final Pattern FIELDS =
      Pattern.compile(
          "holdfast data folder, format [1-6]\ncluster (.*)\nnode (.*)\ndisk ([0-9a-f]{16})\n");

  private static final int CHECKSUM_LINE_BYTES = checksumLine(new byte[0]).length();

  /**
   * Empty if the bytes are damaged.
   *
   * @throws RefusedException if they are intact, but of a format that this version does not know
   */
  static Optional<DiskIdentity> decode(byte[] bytes) throws RefusedException {
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - CHECKSUM_LINE_BYTES));
    String text = new String(body, UTF_8);
    if (!new String(bytes, UTF_8).equals(text + checksumLine(body))) {
      return Optional.empty();
    }
    var fields = FIELDS.matcher(text);
    if (!fields.matches()) {
      throw new RefusedException(
          "the data folder says \"%s\", but this version reads nothing after \"%s\""
              .formatted(text.lines().findFirst().orElse(""), FORMAT.strip()));
    }
    long disk = Long.parseUnsignedLong(fields.group(3), 16);
    return Optional.of(new DiskIdentity(fields.group(1), new NodeId(fields.group(2)), disk));
  }

  byte[] encode() {
    String text = FORMAT + "cluster %s\nnode %s\ndisk %016x\n".formatted(clusterId, node, disk);
    return (text + checksumLine(text.getBytes(UTF_8))).getBytes(UTF_8);
  }

  static String checksumLine(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return "crc32c %08x\n".formatted(checksum.getValue());
  }
}
