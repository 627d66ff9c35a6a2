package dev.holdfast.faults.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberTest {
  @TempDir Path scratch;

  @Test
  void itSaysWithWhichStatusItExited() throws IOException {
    Member member = started("exit 70");

    assertThat(member.howItExited()).isEqualTo("status 70");
    assertThat(scratch.resolve("cluster.log")).content().contains("n1", "status 70");
  }

  @Test
  void itNamesTheSignalThatEndedIt() throws IOException {
    Member member = started("exec /bin/sleep 600");

    member.terminate();

    assertThat(member.howItExited()).isEqualTo("status 143 (signal 15)");
  }

  private Member started(String script) throws IOException {
    String description =
        """
        {"name": "n1", "data": "data", "run": "run", "command": ["/bin/sh", "-c", "%s"]}\
        """
            .formatted(script);
    var member =
        new Member(Json.parse(description), Files.createDirectory(scratch.resolve("cluster")));
    member.start();
    return member;
  }
}
