package dev.holdfast.simulator.backup;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.simulator.core.Dice;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Does to a backup's place what mounts, copies and careless people do. */
public final class Vandal {
  private final Dice dice;
  private Map<String, byte[]> copy = Map.of();

  public Vandal(Dice dice) {
    this.dice = dice;
  }

  /** Returns what it has done. */
  public String harm(MemoryBucket bucket) {
    List<String> names = List.copyOf(bucket.files().keySet());
    Map<String, byte[]> earlier = copy;
    copy = new TreeMap<>(bucket.files());
    return switch (dice.below(4)) {
      case 0 -> lose(bucket, names.stream().filter(it -> it.startsWith(Base.FOLDER)).toList(), 0.3);
      case 1 ->
          lose(bucket, names.stream().filter(it -> it.startsWith(LogName.FOLDER)).toList(), 0.05);
      case 2 -> lose(bucket, names.subList(0, dice.below(names.size() + 1)), 1);
      default -> {
        names.forEach(bucket::lose);
        bucket.files().putAll(earlier);
        yield "is swapped for an earlier copy";
      }
    };
  }

  private String lose(MemoryBucket bucket, List<String> names, double share) {
    List<String> lost = names.stream().filter(_ -> dice.chance(share)).toList();
    lost.forEach(bucket::lose);
    return "loses " + lost;
  }
}
