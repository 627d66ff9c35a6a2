package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandWrittenInputTest {
  @Test
  void aFormMayHaveUnescapedUtf8() {
    assertThat(Form.values("größe=2&venue=Café+à".getBytes(UTF_8), "venue"))
        .containsExactly("Café à");
    assertThatThrownBy(() -> Form.values("venue=Café".getBytes(ISO_8859_1), "venue"))
        .isInstanceOf(BadRequest.class);
  }

  @Test
  void aJsonArrayIsNoEmptyForm() {
    assertThatThrownBy(() -> Form.values("[1]".getBytes(UTF_8), "venue"))
        .isInstanceOf(BadRequest.class);
  }

  @ParameterizedTest
  @CsvSource({
    "a.htm, text/html",
    "a.gif, image/gif",
    "a.pdf, application/pdf",
    "a.xml, application/xml",
    "a.webmanifest, application/manifest+json",
    "A.PNG, image/png"
  })
  void anAssetHasTheTypeThatItsExtensionImplies(String file, String type) {
    assertThat(Assets.contentType(file)).startsWith(type);
  }
}
