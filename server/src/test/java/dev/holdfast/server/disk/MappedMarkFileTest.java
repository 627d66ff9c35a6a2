package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.folder.RunFolders;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.port.MarkFile.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedMarkFileTest {
  private static final Mark OLD = new Mark(4, 100);
  private static final Mark NEW = new Mark(4, 200);

  @TempDir Path onDisk;
  private Path folder;

  @BeforeEach
  void findRunFolder() {
    folder = RunFolders.of(onDisk);
  }

  @Test
  void theLastMarkOutlivesItsWriter() throws IOException {
    assertThat(open().read()).isEmpty();
    for (Mark mark : new Mark[] {OLD, OLD, NEW, OLD, NEW, NEW}) {
      open().write(mark);
      assertThat(open().read()).contains(mark);
    }
  }

  @Test
  void aMarkOfAnotherBootClusterOrNodeIsNone() throws IOException {
    open().write(NEW);

    assertThat(MappedMarkFile.open(folder, Run.CLUSTER, Run.DISK, "rebooted").read()).isEmpty();
    assertThat(MappedMarkFile.open(folder, "cluster-b", Run.DISK).read()).isEmpty();
    assertThat(
            MappedMarkFile.open(
                    folder, Run.CLUSTER, new ReplicaId(new NodeId("n2"), Run.DISK.disk()))
                .read())
        .isEmpty();
  }

  @Test
  void eachDiskMeetsItsOwnMarkAndNoOther() throws IOException {
    open().write(OLD);
    var other = MappedMarkFile.open(folder, Run.CLUSTER, new ReplicaId(Run.NODE, 8));
    assertThat(other.read()).isEmpty();

    other.write(NEW);

    assertThat(open().read()).contains(OLD);
  }

  @Test
  void aSupersededRunThatWakesCannotPutItsMarkBack() throws IOException {
    var superseded = open();
    superseded.write(OLD);
    var next = new Mark(5, 10);
    open().write(next);

    superseded.write(NEW);

    assertThat(open().read()).contains(next);
  }

  @Test
  void aCopyOfAMarkIsNone() throws IOException {
    open().write(OLD);
    Path file = Folders.list(folder).getFirst();
    Path copy = Files.copy(file, folder.resolve("copy"));
    open().write(NEW);

    Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);

    assertThat(open().read()).isEmpty();
  }

  @Test
  void anOldMarkThatIsCopiedOverItsOwnFileVouchesForNothing() throws Exception {
    var running = open();
    running.write(OLD);
    Path file = Folders.list(folder).getFirst();
    byte[] copy = Files.readAllBytes(file);
    running.write(NEW);
    Thread.sleep(50); // A file's times move in ticks of up to 10 ms.

    Files.write(file, copy, StandardOpenOption.WRITE);

    for (int start = 0; start < 2; start++) {
      assertThat(open().read()).contains(new Mark(OLD.run(), OLD.syncedEnd(), false));
    }
  }

  @Test
  void aMarkOnADiskVouchesForNothingSinceASnapshotCouldBringItBack() throws IOException {
    assumeFalse(Files.getFileStore(onDisk).type().equals("tmpfs"));
    MappedMarkFile.open(onDisk, Run.CLUSTER, Run.DISK).write(OLD);

    assertThat(MappedMarkFile.open(onDisk, Run.CLUSTER, Run.DISK).read())
        .contains(new Mark(OLD.run(), OLD.syncedEnd(), false));
  }

  @Test
  void noFlippedBitOrCutBringsBackAnOlderMark() throws IOException {
    open().write(OLD);
    open().write(NEW);
    Path file = Folders.list(folder).getFirst();
    byte[] intact = Files.readAllBytes(file);
    var touched = Optional.of(new Mark(NEW.run(), NEW.syncedEnd(), false));

    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      Files.write(file, intact);
      Damage.flip(file, bit / Byte.SIZE, bit % Byte.SIZE);
      assertThat(open().read()).isIn(Optional.empty(), Optional.of(NEW), touched);
    }
    for (int length = 0; length < intact.length; length++) {
      Files.write(file, intact);
      Damage.cut(file, length);
      assertThat(open().read()).isIn(Optional.empty(), Optional.of(NEW), touched);
    }
  }

  private MappedMarkFile open() throws IOException {
    return MappedMarkFile.open(folder, Run.CLUSTER, Run.DISK);
  }
}
