package dev.holdfast.cli.operate;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Inspector;
import dev.holdfast.server.admin.ShardDetail;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description =
        "Show an object's shard, or any shard: its owner, its epoch, and each copy's log. With"
            + " --state, show what an object has stored.",
    footer = {
      "",
      "--state needs no jar. It shows every write that was confirmed before you asked, and"
          + " none that can still be lost. On a busy object a later line may be newer than an"
          + " earlier one."
    })
public final class InspectCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TYPE/ID|SHARD", description = "Such as show/demo, or 12.")
  String subject;

  @ArgGroup(exclusive = false)
  @Nullable StateOptions state;

  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (state != null) {
      state.show(object(subject), admin, report);
      return 0;
    }
    boolean isShard = subject.matches("[0-9]{1,5}");
    int number =
        isShard
            ? Integer.parseInt(subject)
            : admin.get("/objects/" + object(subject), Inspector.Placement.class).shard();
    ShardDetail shard = admin.get("/shards/" + number, ShardDetail.class);

    var table = new Table("NODE", "ROLE", "COPY", "LAST EPOCH", "LAST ENTRY");
    for (ShardDetail.Replica it : shard.replicas()) {
      if (it.trust().equals(ShardDetail.SILENT)) {
        table.row(it.node(), it.role(), it.trust(), "?", "?");
      } else {
        table.row(it.node(), it.role(), it.trust(), it.lastEpoch(), it.lastPosition());
      }
    }
    ClusterHealth.Trouble trouble = shard.trouble();
    report.result(
        shard,
        "%s in epoch %d, owned by %s.%s\n\n%s\n%s"
            .formatted(
                isShard
                    ? "Shard " + number + " is"
                    : subject + " is in shard " + number + ", which is",
                shard.epoch(),
                Objects.requireNonNullElse(shard.owner(), "nobody"),
                shard.lossEpoch() == 0
                    ? ""
                    : "\nA loss was accepted in epoch %d, so earlier writes may be missing."
                        .formatted(shard.lossEpoch()),
                table,
                trouble == null ? "It is at full strength." : StatusText.of(trouble)));
    return 0;
  }

  static ObjectAddress object(String text) {
    String[] parts = text.split("/", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException("name an object as TYPE/ID, not '" + text + "'");
    }
    return new ObjectAddress(parts[0], parts[1]);
  }
}
