package dev.holdfast.host.release;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildTest {
  @ParameterizedTest
  @CsvSource({"8, false", "9, false", "10, true"})
  void ofTheBuildsThatShareTheFirstReleasesNameOnlyThatReleaseLinks(int newest, boolean links) {
    var other = new Build("0.1.0", "any", new Versions(8, newest), new Versions(6, 6));

    assertThat(Build.CURRENT.canLinkTo(other)).isEqualTo(links);
  }
}
