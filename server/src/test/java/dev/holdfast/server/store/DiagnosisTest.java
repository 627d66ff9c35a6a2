package dev.holdfast.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class DiagnosisTest {
  private @TempDir Path folder;

  @Test
  void aStoreWithMoreTablesThanTheProcessMayOpenIsNotDamaged() {
    assertThat(explain(Status.Code.IOError, "While open a file: 000123.sst: Too many open files"))
        .isNotInstanceOf(DamagedStoreException.class)
        .hasMessageContaining("Too many open files");
  }

  @Test
  void aStoreThatCannotWriteAsItOpensIsNotDamaged() {
    for (String message :
        List.of(
            "Unable to persist Options file: Unable to persist options.",
            "While appending to file: MANIFEST-000012: Disk quota exceeded",
            "While fsync: 000013.dbtmp: No space left on device")) {
      assertThat(explain(Status.Code.IOError, message))
          .isNotInstanceOf(DamagedStoreException.class)
          .hasMessageContaining(message);
    }
  }

  @Test
  void aStoreThatCannotBeReadOnASoundMachineIsDamaged() {
    assertThat(explain(Status.Code.IOError, "While pread: 000123.sst: Input/output error"))
        .isInstanceOf(DamagedStoreException.class);
  }

  private IOException explain(Status.Code code, String message) {
    var status = new Status(code, Status.SubCode.None, message);
    return new Diagnosis(folder).explain(new RocksDBException(message, status));
  }
}
