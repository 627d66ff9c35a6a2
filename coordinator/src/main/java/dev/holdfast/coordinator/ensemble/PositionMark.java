package dev.holdfast.coordinator.ensemble;

import dev.holdfast.host.folder.Boot;
import dev.holdfast.host.folder.MappedMark;
import dev.holdfast.host.folder.RunFolder;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The proof that a member's disk is current: its position, kept where a copy of the data folder
 * does not reach and a reboot wipes it. It moves after each sync and before the acknowledgment.
 */
final class PositionMark {
  private static final Logger LOG = LoggerFactory.getLogger(PositionMark.class);

  private final RunFolder folder;
  private final String name;
  private final Path path;
  private final @Nullable MappedMark found;
  private final boolean vouches;
  private Position position = Position.NONE;
  private @Nullable MappedMark kept;
  private @Nullable SyncedFile synced;

  PositionMark(Path runFolder, String name) throws IOException {
    this.name = name;
    folder = RunFolder.open(runFolder);
    path = folder.file(name);
    // To map an empty file would take room, which there may not be.
    found = Files.size(path) == 0 ? null : map();
    vouches = folder.canVouch() && found != null && found.isUntouched();
  }

  /** Whether a disk that reaches the mark is thereby current. */
  boolean vouches() {
    return vouches;
  }

  Path path() {
    return path;
  }

  /** What the last trusted run left, if the machine has not rebooted since. */
  Optional<Position> read() {
    return Optional.ofNullable(found)
        .flatMap(MappedMark::read)
        .map(numbers -> new Position(numbers[0], numbers[1], numbers[2]));
  }

  /** Withdraws the proof, so that a member which stops while it is refilled is still in doubt. */
  void erase() throws IOException {
    Files.deleteIfExists(path);
  }

  /** From now on the disk is known to be current, and every move is written down, there too. */
  synchronized void vouch(MemberData copy) throws IOException {
    // What is found may so far be only in the page cache (D5).
    copy.sync();
    try {
      kept = map(); // The file that was found may have been erased.
    } catch (IOException e) {
      erase();
      LOG.warn(
          "No mark can be made in {}, so the next restart costs what a reboot does: {}",
          path,
          e.toString());
    }
    synced = copy.synced();
    move(UnaryOperator.identity());
    copy.syncNames();
  }

  synchronized void move(UnaryOperator<Position> change) throws IOException {
    position = change.apply(position);
    if (synced != null) {
      synced.write(position);
    }
    if (kept != null) {
      kept.write(position.acceptedEpoch(), position.currentEpoch(), position.zxid());
    }
  }

  private MappedMark map() throws IOException {
    return new MappedMark(folder.file(name), 3, Boot.id(), name, Arena.ofAuto());
  }
}
