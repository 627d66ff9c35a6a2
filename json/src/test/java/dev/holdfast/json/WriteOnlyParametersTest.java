package dev.holdfast.json;

import static com.fasterxml.jackson.annotation.JsonProperty.Access.READ_ONLY;
import static com.fasterxml.jackson.annotation.JsonProperty.Access.WRITE_ONLY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.junit.jupiter.api.Test;

class WriteOnlyParametersTest {
  @Test
  void aRenamedParameterThatIsWriteOnlyIsSentOnlyByAGetterThatSaysSo() {
    var user = new User("secret", "12345678");

    assertThat(Json.write(user)).asString(UTF_8).isEqualTo("{\"card\":\"5678\"}");
    assertThat(Json.writeForCall(user)).asString(UTF_8).isEqualTo("{\"card\":\"5678\"}");
  }

  @Test
  void norIsThatOfARecordsFactory() {
    assertThat(Json.write(Login.of("secret"))).asString(UTF_8).isEqualTo("{\"id\":1}");
  }

  static final class User {
    private final String secret;
    private final String number;

    @JsonCreator
    User(
        @JsonProperty(value = "password", access = WRITE_ONLY) String secret,
        @JsonProperty(value = "card", access = WRITE_ONLY) String number) {
      this.secret = secret;
      this.number = number;
    }

    public String getPassword() {
      return secret;
    }

    @JsonProperty(access = READ_ONLY)
    public String getCard() {
      return number.substring(4);
    }
  }

  record Login(String password, int id) {
    @JsonCreator
    static Login of(@JsonProperty(value = "password", access = WRITE_ONLY) String secret) {
      return new Login(secret, 1);
    }
  }
}
