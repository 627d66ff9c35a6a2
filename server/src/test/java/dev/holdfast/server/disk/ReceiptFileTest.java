package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptFileTest {
  private static final NodeId NODE = new NodeId("n1");

  /** A receipt that was believed wrongly could stop a whole cluster. */
  @Test
  void aReceiptCountsOnlyIntactAndForItsOwnCoordinatorAndNode(@TempDir Path folder)
      throws IOException {
    var file = new ReceiptFile(folder, "c", Generation.FIRST, NODE);
    assertThat(file.read()).isZero();

    file.write(7);

    assertThat(file.read()).isEqualTo(7);
    assertThat(new ReceiptFile(folder, "other", Generation.FIRST, NODE).read()).isZero();
    assertThat(new ReceiptFile(folder, "c", new Generation(1, 1), NODE).read()).isZero();
    assertThat(new ReceiptFile(folder, "c", Generation.FIRST, new NodeId("n2")).read()).isZero();
    Files.writeString(folder.resolve("receipt"), "damaged");
    assertThat(file.read()).isZero();
  }
}
