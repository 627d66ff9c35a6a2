package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.disk.SchemaFile;
import dev.holdfast.server.link.Jars;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A jar that has run is remembered, by way of any node that knows of it. */
class SchemaRecordTest extends CoordinatorFixture {
  private static final JarSchema FIRST = jarWith("first");

  @TempDir private Path data;

  @Test
  void aRunningNodePutsBackAJarThatTheCoordinatorHasForgotten() throws Exception {
    SchemaRecord shared = form(1, 3).getFirst().coordinator.schemas();
    ensemble.backUp(1);
    start(shared);

    ensemble.stop(1);
    ensemble.restore(1);
    ensemble.reboot(1);
    ensemble.start(1);

    eventually().until(() -> shared.read().history().has(FIRST.fingerprint()));
  }

  @Test
  void whatAPeerRemembersIsSavedAndPassedOn() throws Exception {
    Jars jars = start(form(1, 3).getFirst().coordinator.schemas()).jars(FIRST);
    JarSchema other = jarWith("other");
    assertThat(jars.isRemembered().test(other.fingerprint())).isFalse();

    jars.saver().save(SchemaHistory.EMPTY.admit(other).encode());

    assertThat(jars.isRemembered().test(other.fingerprint())).isTrue();
    assertThat(file().read().jars()).containsExactly(FIRST.fingerprint(), other.fingerprint());
    assertThat(jars.saved().get().encoded()).isEqualTo(file().read().encode());
  }

  @Test
  void aFullHistoryRefusesOnlyAJarThatHasNotRun() throws Exception {
    SchemaRecord shared = form(1, 3).getFirst().coordinator.schemas();
    List<String> jars = List.of(FIRST.fingerprint(), "x".repeat(SchemaRecord.BYTES_MAX));
    var out = new Encoder();
    out.list(jars, (jar, _) -> out.text(jar)).list(List.of(), (_, _) -> {});
    file().write(SchemaHistory.decode(out.toBytes()));

    assertThat(Schemas.check(FIRST, shared, file())).isNotNull();
    assertThatThrownBy(() -> Schemas.check(jarWith("other"), shared, file()))
        .hasMessageContaining("exceed");
  }

  private Schemas start(SchemaRecord shared) throws Exception {
    Schemas schemas = Schemas.check(FIRST, shared, file());
    schemas.admit(FIRST);
    schemas.follow();
    return schemas;
  }

  private SchemaFile file() {
    return new SchemaFile(data, "cluster");
  }

  private static JarSchema jarWith(String type) {
    return JarSchema.of(AppDefinition.of(app -> app.type(type, self -> self), Map.of()));
  }
}
