package dev.holdfast.faults.check;

import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.http.Answer;

/** What an exchange was about: its route, the object's id, and the path's last parameter. */
record Asked(Exchange exchange, Route route, String object, String detail) {
  enum Route {
    CREATE,
    SUMMARY,
    HOLD,
    LIST,
    RECORD,
    RELEASE,
    SEAT,
    ACCOUNT
  }

  static Asked of(Exchange exchange) {
    String[] parts = exchange.path().split("[/?]");
    Route route =
        switch (exchange.method()) {
          case "PUT" -> Route.CREATE;
          case "POST" -> Route.HOLD;
          case "DELETE" -> Route.RELEASE;
          default -> {
            if (parts.length == 3) {
              yield parts[1].equals("accounts") ? Route.ACCOUNT : Route.SUMMARY;
            }
            boolean listing = exchange.path().contains("?");
            yield listing ? Route.LIST : parts[3].equals("seats") ? Route.SEAT : Route.RECORD;
          }
        };
    return new Asked(exchange, route, parts[2], parts.length > 4 ? parts[4] : "");
  }

  int status() {
    return exchange.status();
  }

  /** Returns whether the answer was computed at a version, which it must then carry. */
  boolean hasVersion() {
    return route != Route.CREATE && (status() == 200 || status() == 201 || status() == 409);
  }

  /** Returns whether, for all its client knows, this attempt changed the show. */
  boolean mayHaveWritten() {
    return status() == Answer.SILENCE || status() == 503 || status() / 100 == 2;
  }

  int query(String name) {
    for (String pair : detail.split("&")) {
      if (pair.startsWith(name + "=")) {
        return Integer.parseInt(pair.substring(name.length() + 1));
      }
    }
    throw new IllegalArgumentException("the request has no " + name);
  }
}
