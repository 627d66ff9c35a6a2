package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.app.Router;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HttpTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(HttpTest::define);

  record Guest(String name) {}

  static final class Book {
    final Counter guests;

    Book(Context self) {
      guests = self.counter("guests");
    }

    Reply sign(Request request) {
      String name = request.form("name").orElse("nobody");
      String language = request.header("Accept-Language").orElse("en");
      return Reply.redirect("/" + language + "/guests/" + guests.next())
          .withHeader("Set-Cookie", "guest=" + URLEncoder.encode(name, UTF_8))
          .withHeader("Set-Cookie", "from=" + request.clientAddress());
    }
  }

  private static void define(Definition app) {
    app.type("book", Book::new)
        .post("/books/{id}/guests", Book::sign)
        .withHeaders("Accept-Language")
        .withClientAddress()
        .post("/books/{id}/undeclared", Book::sign)
        .post("/books/{id}/echo", (_, it) -> Reply.bytes(200, "image/png", it.bytes()))
        .post("/books/{id}/names", Guest.class, (_, it) -> Reply.ok(it.name()))
        .post("/books/{id}/ticks", (_, it) -> Reply.ok(it.formValues("tick")))
        .post(
            "/books/{id}/closed",
            (it, _) -> Reply.notFound("Closed.").withHeader("X-Try", "" + it.guests.next()));
  }

  @Test
  void aHandlerSeesItsHeadersAndFormThroughAnyNode() {
    assertThat(cluster.post("/books/b/guests", "").headers().first("location"))
        .hasValue("/en/guests/1");
    cluster.setHeader("accept-LANGUAGE", "fr");
    for (int guest = 2; guest < 12; guest++) {
      Answer answer = cluster.post("/books/b/guests", "a=1&name=Zo%C3%AB+B");

      assertThat(answer.status()).isEqualTo(303);
      assertThat(answer.headers().first("Location")).hasValue("/fr/guests/" + guest);
      assertThat(answer.headers().all("Set-Cookie"))
          .containsExactly("guest=Zo%C3%AB+B", "from=127.0.0.1");
    }
  }

  @Test
  void aRepeatAfterATakeoverGetsTheFirstHeadersAndBytes() {
    byte[] image = {(byte) 0x89, 0, (byte) 0xff};
    Exchange signing = cluster.start("POST", "/books/b/guests", "name=Ann");
    Exchange echo = cluster.start("POST", "/books/b/echo", image);
    Answer signed = signing.await();
    Answer echoed = echo.await();
    Exchange refusal = cluster.start("POST", "/books/b/closed", "");
    Answer refused = refusal.await();

    cluster.crashOwner();

    assertThat(signing.repeat()).isEqualTo(signed);
    assertThat(echo.repeat()).isEqualTo(echoed);
    assertThat(refusal.repeat()).isEqualTo(refused);
    assertThat(echoed.bytes()).isEqualTo(image);
    assertThat(echoed.headers().first("Content-Type")).hasValue("image/png");
    assertThat(refused.headers().first("X-Try")).hasValue("2");
  }

  @Test
  void aFormMayRepeatAFieldAndAnythingElseIsABadRequest() {
    assertThat(cluster.post("/books/b/ticks", "tick=a&x&tick=b%3D").body())
        .isEqualTo("[\"a\",\"b=\"]");
    for (String body : new String[] {"tick=%ff", "{\"tick\":1}", "--x\r\nContent-Disposition: a"}) {
      assertThat(cluster.post("/books/b/ticks", body).code()).isEqualTo("bad_request");
    }
  }

  @Test
  void aBodyIsReadInItsDeclaredCharsetThroughAnyNodeAndItsBytesStayAsSent() {
    byte[] latin = "{\"name\":\"Zoë\"}".getBytes(ISO_8859_1);
    assertThat(cluster.post("/books/b/names", latin).code()).isEqualTo("bad_request");

    cluster.setHeader("Content-Type", "application/json; charset=ISO-8859-1");
    for (int i = 0; i < 10; i++) {
      assertThat(cluster.post("/books/b/names", latin).body()).isEqualTo("\"Zoë\"");
    }
    assertThat(cluster.post("/books/b/names", new Guest("Zoë")).body()).isEqualTo("\"Zoë\"");
    assertThat(cluster.post("/books/b/echo", latin).bytes()).isEqualTo(latin);
  }

  @Test
  void compressedJsonIsReadWithinTheLimitOfAnyBody() throws IOException {
    for (boolean isGzip : new boolean[] {true, false}) {
      byte[] packed = compressed("{\"name\":\"Zoë\"}", isGzip);
      assertThat(cluster.post("/books/b/names", packed).body()).isEqualTo("\"Zoë\"");
      assertThat(cluster.post("/books/b/echo", packed).bytes()).isEqualTo(packed);
      assertThat(cluster.post("/books/b/names", Arrays.copyOf(packed, packed.length - 1)).body())
          .contains("bad_request", "cut short");
      byte[] bomb = compressed("{\"name\":\"Zoë\"}" + " ".repeat(1 << 20), isGzip);
      assertThat(cluster.post("/books/b/names", bomb).body()).contains("bad_request", "1 MiB");
    }
  }

  private static byte[] compressed(String json, boolean isGzip) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = isGzip ? new GZIPOutputStream(packed) : new DeflaterOutputStream(packed)) {
      out.write(json.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  @Test
  void aFormIsReadInItsDeclaredCharset() {
    cluster.setHeader("Content-Type", "application/x-www-form-urlencoded; charset=ISO-8859-1");

    assertThat(cluster.post("/books/b/ticks", "tick=Zo%EB&tick=Zo%C3%AB").body())
        .isEqualTo("[\"Zoë\",\"Zoë\"]");
    assertThat(cluster.post("/books/b/guests", "name=Zo%EB").headers().all("Set-Cookie"))
        .contains("guest=Zo%C3%AB");
  }

  @Test
  void readingAHeaderThatTheRouteDoesNotAskForFailsTheTurn() {
    cluster.setHeader("Accept-Language", "fr");

    assertThat(cluster.post("/books/b/undeclared", "").status()).isEqualTo(500);
  }

  @Test
  void anOwnerDoesNotRunARequestWhoseEntryNodeLeftOutAHeader() {
    var routed = (Routed.ToObject) routerAsking().route("GET", "/a", new byte[0], null);

    assertThat(routed.request().details()).isNull();
    assertThat(routerAsking("If-Match").invoke("", routed.request()))
        .isSameAs(Problems.ROUTE_CHANGED);
  }

  @Test
  void aReplyRefusesHeadersThatWouldCorruptIt() {
    Reply reply = Reply.noContent();

    assertThatThrownBy(() -> Reply.redirect("/a\r\nb: c")).hasMessageContaining("printable");
    assertThatThrownBy(() -> reply.withHeader("a b", "c")).hasMessageContaining("not the name");
    assertThatThrownBy(() -> reply.withHeader("Content-Length", "1"))
        .hasMessageContaining("to set");
    assertThatThrownBy(() -> reply.withHeader("Holdfast-Time", "1")).hasMessageContaining("to set");
    assertThatThrownBy(() -> reply.withHeader("a", "b".repeat(20_000)))
        .hasMessageContaining("in all");
  }

  private static Router routerAsking(String... headers) {
    Application application =
        app ->
            app.type("t", _ -> "").get("/{id}", (_, _) -> Reply.noContent()).withHeaders(headers);
    return AppDefinition.of(application, Map.of()).router();
  }
}
