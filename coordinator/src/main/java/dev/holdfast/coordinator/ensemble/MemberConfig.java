package dev.holdfast.coordinator.ensemble;

import dev.holdfast.host.folder.Boot;
import dev.holdfast.host.security.Security;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * All that an operator says about one member of the coordinator.
 *
 * @param id its place in the ensemble, from 1
 * @param runFolder a folder that a reboot empties, outside {@code data}
 * @param presumedLost members that are switched off for good, and not to be waited for
 */
public record MemberConfig(
    Ensemble ensemble,
    int id,
    Path data,
    Path runFolder,
    Set<Integer> presumedLost,
    Security security) {
  public MemberConfig {
    List<Integer> ids = ensemble.ids();
    if (!ids.contains(id) || !ids.containsAll(presumedLost)) {
      throw new IllegalArgumentException("the members' ids are " + ids);
    }
    if (presumedLost.contains(id) || presumedLost.size() > ids.size() / 2) {
      throw new IllegalArgumentException("only a minority of the others can be presumed lost");
    }
    Boot.checkRunFolder(runFolder, data);
  }

  /** The members whose disks a recovery must see. */
  List<Integer> fellows() {
    return ensemble.ids().stream()
        .filter(other -> other != id && !presumedLost.contains(other))
        .toList();
  }
}
