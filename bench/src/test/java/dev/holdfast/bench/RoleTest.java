package dev.holdfast.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RoleTest {
  private static final String FIRST_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  @ParameterizedTest
  @EnumSource
  void onlyALoadThatSharesASmallHostWithItsClusterGoesWithoutTheSecondCompiler(Role role) {
    assertThat(role.compilerOptions(true, 2)).contains(FIRST_COMPILER_ONLY);
    assertThat(role.compilerOptions(false, 2)).doesNotContain(FIRST_COMPILER_ONLY);
    assertThat(role.compilerOptions(true, 32)).doesNotContain(FIRST_COMPILER_ONLY);
  }
}
