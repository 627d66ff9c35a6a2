package dev.holdfast.server.admin;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.upload.BackupStanding;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * How the continuous backup is doing, by the nodes that answered.
 *
 * @param without the nodes that were not given {@code --backup}
 */
public record BackupHealth(List<Node> nodes, List<String> without) {
  /** Of a cluster whose format is too old for one. */
  public static final BackupHealth NONE = new BackupHealth(List.of(), List.of());

  /** Beyond this, the backup is behind. An idle cluster's is up to six seconds old. */
  public static final double LAG_SECONDS_MAX = 30;

  /**
   * See {@link BackupStanding}.
   *
   * @param backup tells apart places that have the same name, or is empty if none has been reached
   */
  public record Node(
      String name, String backup, double lagSeconds, int shardsWithoutBase, String failure) {}

  static Optional<BackupStanding> read(Decoder in) {
    return in.flag() ? Optional.of(BackupStanding.read(in)) : Optional.empty();
  }

  static void write(Optional<BackupStanding> standing, Encoder out) {
    out.flag(standing.isPresent());
    standing.ifPresent(it -> it.write(out));
  }

  static BackupHealth of(Canvass.Heard<Optional<BackupStanding>> heard) {
    var nodes = new ArrayList<Node>();
    var without = new ArrayList<String>();
    heard
        .answers()
        .forEach((node, answer) ->
            answer.ifPresentOrElse(
                it ->
                    nodes.add(
                        new Node(
                            node.name(),
                            it.backup() == 0 ? "" : HexFormat.of().toHexDigits(it.backup()),
                            it.lagMillis() / 1e3,
                            it.shardsWithoutBase(),
                            it.failure())),
                () -> without.add(node.name())));
    return new BackupHealth(nodes, without);
  }
}
