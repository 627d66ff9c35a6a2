package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CharsetsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          application/json                            | UTF-8
          application/json; version=2                 | UTF-8
          application/json;charset=latin1             | ISO-8859-1
          text/plain; a=b; Charset="Windows-1252"     | windows-1252
          a/b; charset=latin1, a/b; charset=LATIN1    | ISO-8859-1
          a/b; charset=latin1, a/b; charset=koi8-r    | UTF-8
          application/json; charset=unheard-of        | UTF-8
          application/json; charset=                  | UTF-8
          """)
  void onlyOneKnownCharsetCounts(String contentType, String charset) {
    assertThat(Charsets.declaredBy(contentType).name()).isEqualTo(charset);
  }

  @Test
  void aBodyIsRecodedOnlyIfItIsNotUtf8AndIsWhatItDeclares() {
    byte[] latin = "Zoë".getBytes(ISO_8859_1);
    byte[] utf8 = "Zoë".getBytes(UTF_8);

    assertThat(Charsets.toUtf8(latin, ISO_8859_1)).isEqualTo(utf8);
    assertThat(Charsets.toUtf8(utf8, ISO_8859_1)).isEqualTo(utf8);
    assertThat(Charsets.toUtf8(latin, US_ASCII)).isEqualTo(latin);
  }

  @ParameterizedTest
  @CsvSource({"GBK, 一", "GB18030, 通", "EUC-KR, 치", "ISO-2022-JP, 表"})
  void anEastAsianWordIsNotTakenForTheUtf8ThatItHappensToBe(Charset declared, String word) {
    assertThat(Charsets.toUtf8(word.getBytes(declared), declared)).asString(UTF_8).isEqualTo(word);
  }

  @Test
  void utf8ThatIsLabelledAsUtf16StaysAsItIs() {
    byte[] utf8 = "{}".getBytes(UTF_8);

    assertThat(Charsets.toUtf8(utf8, UTF_16)).isEqualTo(utf8);
  }
}
