package dev.holdfast.coordinator.ensemble;

import dev.holdfast.host.folder.FolderLock;
import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A member's data folder. ZooKeeper runs on {@code current}. While another copy is being made
 * there, the member's own waits in {@code aside}, because it may yet turn out to be the newest. The
 * last copy to lose is kept in {@code replaced}, for an operator.
 */
final class MemberDisk implements AutoCloseable {
  final MemberData current;
  private final MemberData aside;
  private final MemberData replaced;
  private final Path folder;
  private final FolderLock lock;

  MemberDisk(Path folder) throws IOException {
    this.folder = folder;
    Folders.create(folder);
    current = new MemberData(folder.resolve("current"));
    aside = new MemberData(folder.resolve("aside"));
    replaced = new MemberData(folder.resolve("replaced"));
    lock = FolderLock.acquire(folder);
  }

  /** A place for another member's copy. */
  MemberData scratchFor(int member) {
    return new MemberData(folder.resolve("from-" + member));
  }

  void setAside() throws IOException {
    current.moveTo(aside);
  }

  /** The copy in {@code current} is the one to go on with. */
  void keepCurrent() throws IOException {
    if (Files.exists(aside.folder())) {
      aside.moveTo(replaced);
    }
  }

  /** Ends an unfinished replacement: leaves the newer copy in {@code current}, and inspects it. */
  Position settle() throws IOException {
    Position found = current.inspect();
    if (!Files.exists(aside.folder())) {
      return found;
    }
    Position earlier = aside.inspect();
    if (Position.BY_LOG.compare(found, earlier) > 0) {
      keepCurrent();
      return found;
    }
    aside.moveTo(current);
    return earlier;
  }

  /** Leaves the newest of its own copy and {@code others} in {@code current}, and inspects it. */
  Position adoptNewest(List<MemberData> others) throws IOException {
    MemberData newest = current;
    Position reached = current.inspect();
    long promised = reached.acceptedEpoch();
    boolean anyHistory = current.hasHistory();
    for (MemberData other : others) {
      Position position = other.inspect();
      promised = Math.max(promised, position.acceptedEpoch());
      anyHistory |= other.hasHistory();
      if (Position.BY_LOG.compare(position, reached) > 0) {
        newest = other;
        reached = position;
      }
    }
    if (reached.equals(Position.NONE)) {
      if (anyHistory) {
        throw new IOException("no member of the coordinator has an undamaged copy of its data");
      }
      current.initialise();
    } else {
      newest.promise(promised);
      if (!newest.equals(current)) {
        newest.sync();
        setAside();
        newest.moveTo(current);
        keepCurrent();
      }
    }
    return current.inspect();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
