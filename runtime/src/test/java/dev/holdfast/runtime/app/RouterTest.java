package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Reply;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouterTest {
  private record Order(String buyer, int count, int[] seats) {
    @SuppressWarnings("UnusedMethod") // Jackson calls it.
    Order {
      if (count > 16) {
        throw new IllegalArgumentException("At most 16.");
      }
    }
  }

  private final Router router =
      routerOf(app ->
          app.type("show", _ -> "instance")
              .post("/shows/{show}/orders", Order.class, (_, order) -> Reply.created(order.count))
              .get("/shows/{show}/{part}", (_, request) -> Reply.ok(request.path("part")))
              .get("/shows/{show}/page", (_, request) -> Reply.ok(request.query("n", 5, 1, 9)))
              .delete("/shows/{show}", (_, _) -> Reply.problem(409, "sold", "No.").with("v", 3)));

  @Test
  void aRequestIsMatchedToTheObjectThatItsFirstParameterNames() {
    var routed = (Routed.ToObject) router.route("POST", "/shows/a%2Db/orders", new byte[0], "k");

    assertThat(routed.request().object()).isEqualTo(new ObjectAddress("show", "a-b"));
    assertThat(routed.request().idempotencyKey()).isEqualTo("k");
    assertThat(routed.request().mayHaveDuplicates()).isTrue();
  }

  @Test
  void aLiteralWinsOverAParameterAndPartsAreDecoded() {
    assertThat(call("GET", "/shows/s/page", "")).isEqualTo("200 5");
    assertThat(call("GET", "/shows/s/page?x&n=%37", "")).isEqualTo("200 7");
    assertThat(call("GET", "/shows/s/a+b%20c", "")).isEqualTo("200 \"a+b c\"");
  }

  @Test
  void anEarlierMatchCountsOnlyAmongTheSameRoutes() {
    ObjectRequest request =
        ((Routed.ToObject) router.route("GET", "/shows/s/page", new byte[0], null)).request();
    Router.Match match = router.withoutCode().match(request);
    Router deployed =
        routerOf(app ->
            app.type("show", _ -> "instance")
                .get("/shows/{show}/a", (_, _) -> Reply.ok(6))
                .get("/shows/{show}/b", (_, _) -> Reply.ok(7))
                .get("/shows/{show}/page", (_, _) -> Reply.ok(8)));

    assertThat(match).isNotNull();
    assertThat(router.invoke("instance", request, match).body()).asString(UTF_8).isEqualTo("5");
    assertThat(deployed.invoke("instance", request, match).body()).asString(UTF_8).isEqualTo("8");
  }

  @Test
  void aProblemCarriesItsCodeAndFields() {
    assertThat(call("DELETE", "/shows/s", ""))
        .isEqualTo("409 {\"status\":409,\"code\":\"sold\",\"detail\":\"No.\",\"v\":3}");
  }

  @Test
  void anUnknownPathOrMethodIsRefused() {
    assertThat(call("GET", "/nothing", "")).startsWith("404");
    assertThat(call("GET", "/shows//page", "")).startsWith("404");
    assertThat(router.route("PUT", "/shows/s", new byte[0], null))
        .isInstanceOf(Routed.WrongMethod.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*",
        "/shows/../page",
        "/shows/%2e/page",
        "/shows/a%20b/page",
        "/shows/%zz/page",
        "/shows/s/page?n=10",
        "/shows/s/page?n=",
        "/shows/s/page?n=1.5",
        "/shows/s/%"
      })
  void aMalformedTargetIsABadRequest(String target) {
    assertThat(call("GET", target, "")).startsWith("400");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{",
        "{}",
        "{\"count\":1}x",
        "{\"count\":\"1\"}",
        "{\"count\":1.5}",
        "{\"count\":null}",
        "{\"count\":4294967297}",
        "{\"count\":1,\"count\":2}",
        "{\"count\":1,\"buyer\":7}",
        "{\"count\":1,\"seats\":[null]}",
        "{\"count\":1,\"seats\":[\"1\"]}",
        "{\"count\":1,\"seats\":1}"
      })
  void aMalformedBodyIsABadRequestThatNamesNoClass(String body) {
    assertThat(call("POST", "/shows/s/orders", body)).startsWith("400").doesNotContain("Order");
  }

  @Test
  void aBodyMayHaveUnknownFieldsAndIsValidatedByItsRecord() {
    assertThat(call("POST", "/shows/s/orders", "{\"count\":2,\"more\":[]}")).isEqualTo("201 2");
    assertThat(call("POST", "/shows/s/orders", "{\"count\":17}"))
        .isEqualTo("400 {\"status\":400,\"code\":\"bad_request\",\"detail\":\"At most 16.\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "é", "ключ", "a\tb", "a\nb", "a\u007f", " a", "a "})
  void aKeyThatIsNotPrintableAsciiIsABadRequest(String key) {
    assertThat(router.route("DELETE", "/shows/s", new byte[0], key))
        .isInstanceOf(Routed.Refused.class);
  }

  @Test
  void aKeyHasAtMost256Characters() {
    assertThat(router.route("DELETE", "/shows/s", new byte[0], "! ~k".repeat(64)))
        .isInstanceOf(Routed.ToObject.class);
    assertThat(router.route("DELETE", "/shows/s", new byte[0], "k".repeat(257)))
        .isInstanceOf(Routed.Refused.class);
  }

  /** A lenient decoder reads each of these as some other path, which would merge the two. */
  @ParameterizedTest
  @ValueSource(strings = {"%FF", "%E9", "%C3", "%ED%A0%80", "%C0%AF", "%-0", "\u00c3\u00a9"})
  void aPartThatIsNotPercentEncodedUtf8IsABadRequest(String part) {
    assertThat(call("GET", "/shows/s/" + part, "")).startsWith("400 ");
  }

  @Test
  void aPartIsDecodedOnce() {
    assertThat(call("GET", "/shows/s/%C3%a9+%2541", "")).isEqualTo("200 \"é+%41\"");
  }

  @ParameterizedTest
  @ValueSource(ints = {204, 205})
  void aStatusThatForbidsABodyCannotBeGivenOne(int status) {
    assertThatThrownBy(() -> new Reply.Success(status, "body")).hasMessageContaining("no body");
  }

  @Test
  void anApplicationThatMakesNoSenseIsRefusedAtStart() {
    assertThatThrownBy(() -> routerOf(app -> app.type("t", _ -> "").get("/no-id", (_, _) -> null)))
        .hasMessageContaining("needs an {id}");
    assertThatThrownBy(() ->
            routerOf(app ->
                app.type("t", _ -> "").get("/{a}", (_, _) -> null).get("/{b}", (_, _) -> null)))
        .hasMessageContaining("declared twice");
    assertThatThrownBy(() -> routerOf(app -> app.asset("/", "missing.html")))
        .hasMessageContaining("no resource missing.html");
  }

  private static Router routerOf(Application application) {
    return AppDefinition.of(application, Map.of()).router();
  }

  private String call(String method, String target, String body) {
    Routed routed = router.route(method, target, body.getBytes(UTF_8), null);
    try {
      Response response =
          routed instanceof Routed.Refused refused
              ? refused.response()
              : router.invoke("instance", ((Routed.ToObject) routed).request());
      return response.status() + " " + new String(response.body(), UTF_8);
    } catch (BadRequest e) {
      return "400 " + e.detail();
    }
  }
}
