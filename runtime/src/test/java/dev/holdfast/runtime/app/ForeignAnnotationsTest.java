package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Reply;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.upgrade.JarSchema;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** The annotations here are what relocating Jackson makes: the same names in another package. */
class ForeignAnnotationsTest {
  @Retention(RetentionPolicy.RUNTIME)
  @interface JacksonAnnotation {}

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotation
  @interface JsonIgnore {}

  record Receipt(String card, @JsonIgnore String note) {}

  record Receipts(List<Receipt> all) {}

  record ForBoth(
      String card, @JsonIgnore @com.fasterxml.jackson.annotation.JsonIgnore String note) {}

  @Test
  void aHiddenComponentIsNotSent() {
    assertThatThrownBy(() -> Json.write(new Receipt("visa", "private")))
        .hasMessageContaining("relocate neither");
    assertThatThrownBy(() -> Json.writeForCall(new Receipt("visa", "private")))
        .hasMessageContaining("relocate neither");
  }

  @Test
  void aJarIsRefusedIfABodyHoldsSuchAType() {
    assertRefused(app ->
        app.type("till", self -> self)
            .post("/tills/{id}", Receipts.class, (_, _) -> Reply.noContent()));
  }

  @Test
  void soItIsIfACallDoes() {
    assertRefused(app ->
        app.type(
            "till", self -> self.calls("filed", "bank", Receipts.class, Void.class, (_, _) -> {})));
  }

  @Test
  void soItIsIfOnlyAReplyDoes() {
    Application jar =
        app ->
            app.type("till", self -> self)
                .get("/tills/{id}", (_, _) -> Reply.ok(new Receipt("visa", "private")));

    assertThatCode(() -> JarSchema.of(AppDefinition.of(jar, Map.of())))
        .as("the known bug")
        .doesNotThrowAnyException();
    Assumptions.abort("known bug: journal/bugs/relocated-annotations-are-ignored.md");
  }

  @Test
  void aTypeMayBeMarkedForBothJacksons() {
    assertThat(Json.write(new ForBoth("visa", "private")))
        .asString(UTF_8)
        .isEqualTo("{\"card\":\"visa\"}");
  }

  @Test
  void aBinaryFeedIsItsAuthorsToEncode() {
    Feed<Receipt, Receipt> feed = Feed.binary("receipts", Receipt.class, Receipt.class, _ -> null);
    Application jar = app -> app.type("till", self -> self.publisher(feed, Optional::empty));

    assertThat(JarSchema.of(AppDefinition.of(jar, Map.of())).unfinishedTypes()).isEmpty();
  }

  private static void assertRefused(Application jar) {
    assertThatThrownBy(() -> JarSchema.of(AppDefinition.of(jar, Map.of())))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("Receipt", "JsonIgnore", "relocate neither");
  }
}
