package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecipesTest {
  @Test
  void nodesThatShareCoresRehearseForLongerAndOnALaptopNotAtAll() {
    assertThat(Recipes.rehearsalSeconds(3, 128)).isEqualTo(7);
    assertThat(Recipes.rehearsalSeconds(5, 32)).isEqualTo(19);
    assertThat(Recipes.rehearsalSeconds(12, 32)).isEqualTo(20);
    assertThat(Recipes.rehearsalSeconds(5, 2)).isEqualTo(20);
  }

  @Test
  void onlyProcessesThatShareASmallHostDoWithoutTheSecondCompiler() {
    assertThat(Recipes.forSharing(7)).containsExactly("-XX:TieredStopAtLevel=1");
    assertThat(Recipes.forSharing(8)).isEmpty();
  }
}
