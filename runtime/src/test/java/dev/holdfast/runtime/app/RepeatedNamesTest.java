package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RepeatedNamesTest {
  record Charge(String status) {}

  @Test
  void aRepeatThatNothingReadsIsTolerated() {
    assertThat(read("{'id':1,'status':'ok','id':2,'card':{'a':[1],'a':{}}}"))
        .isEqualTo(new Charge("ok"));
  }

  @Test
  void aSecondValueNeverWins() {
    assertThatThrownBy(() -> read("{'status':'no','status':'ok'}")).hasMessageContaining("twice");
    assertThatThrownBy(() -> read("{'status':'ok','status':'no','status':'ok'}"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static Charge read(String json) {
    return Json.read(json.replace('\'', '"').getBytes(UTF_8), Charge.class);
  }
}
