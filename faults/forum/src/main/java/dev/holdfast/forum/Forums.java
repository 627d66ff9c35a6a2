package dev.holdfast.forum;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/** The application that tries two-way sockets, replies that wait, and calls that fail. */
public final class Forums implements Application {
  public static final String TYPE = "forum";

  /** The outside service. It answers 200 if it has acted, and 402 if it declines. */
  public static final String ORACLE = "oracle";

  /** The setting that names the file with the oracle's bearer token. */
  public static final String TOKEN = "token";

  @Override
  public void define(Definition app) {
    app.destination(
        Destination.at(ORACLE, URI.create(app.setting(ORACLE).orElse("http://oracle.invalid")))
            .withBearerToken(Path.of(app.setting(TOKEN).orElse(TOKEN)))
            .withTimeout(Duration.ofSeconds(2))
            .withAnswers(status -> status == 200 || status == 402));
    app.type(TYPE, Forum::new)
        .socket("/forums/{id}/live/{name}", Forum::join)
        .post("/forums/{id}/questions/{name}", Forum::ask)
        .withHeaders(Words.KEY_HEADER)
        .post("/forums/{id}/marks/{name}", Forum::mark)
        .get("/forums/{id}/log", Forum::log);
    app.type("echo", Echo::new).socket("/echoes/{id}", (echo, _) -> echo.join());
  }
}
