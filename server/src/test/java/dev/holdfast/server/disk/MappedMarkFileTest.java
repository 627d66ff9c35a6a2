package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.MarkFile.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedMarkFileTest {
  private static final Mark OLD = new Mark(4, 100);
  private static final Mark NEW = new Mark(4, 200);

  @TempDir Path folder;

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

    assertThat(MappedMarkFile.open(folder, Run.CLUSTER, Run.NODE, "rebooted").read()).isEmpty();
    assertThat(MappedMarkFile.open(folder, "cluster-b", Run.NODE).read()).isEmpty();
    assertThat(MappedMarkFile.open(folder, Run.CLUSTER, new NodeId("n2")).read()).isEmpty();
  }

  @Test
  void noFlippedBitOrCutBringsBackAnOlderMark() throws IOException {
    open().write(OLD);
    open().write(NEW);
    Path file = Folders.list(folder).getFirst();
    byte[] intact = Files.readAllBytes(file);

    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      Files.write(file, intact);
      Damage.flip(file, bit / Byte.SIZE, bit % Byte.SIZE);
      assertThat(open().read()).isIn(Optional.empty(), Optional.of(NEW));
    }
    for (int length = 0; length < intact.length; length++) {
      Files.write(file, intact);
      Damage.cut(file, length);
      assertThat(open().read()).isIn(Optional.empty(), Optional.of(NEW));
    }
  }

  private MappedMarkFile open() throws IOException {
    return MappedMarkFile.open(folder, Run.CLUSTER, Run.NODE);
  }
}
