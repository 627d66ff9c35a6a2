package dev.holdfast.cli.changes;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Where a database is. It may have a password, so no message quotes it. */
final class DatabaseUrl {
  private static final String PREFIX = "jdbc:postgresql:";

  /** The driver's warnings quote the URL. A logger keeps its level only while it is held. */
  private static final Logger DRIVER_LOG = Logger.getLogger("org.postgresql");

  private final String url;

  DatabaseUrl(String url) {
    DRIVER_LOG.setLevel(Level.OFF);
    String slip = slipIn(url);
    if (!slip.isEmpty()) {
      throw new IllegalArgumentException(
          "--to %s. It must be like %s//HOST/DATABASE?user=NAME, with the password in PGPASSWORD"
              .formatted(slip, PREFIX));
    }
    this.url = url;
  }

  Connection connect() throws SQLException {
    var defaults = new Properties();
    PGProperty.PASSWORD.set(defaults, System.getenv("PGPASSWORD"));
    PGProperty.APPLICATION_NAME.set(defaults, "holdfast changes");
    PGProperty.TCP_KEEP_ALIVE.set(defaults, true);
    PGProperty.SOCKET_TIMEOUT.set(defaults, 600);
    PGProperty.TARGET_SERVER_TYPE.set(defaults, "primary");
    // A statement is then one message, and has no name that a pooler's next client would meet. A
    // server that waits for the second of several messages is not idle, and would wait for ever.
    PGProperty.PREFER_QUERY_MODE.set(defaults, "simple");
    return DriverManager.getConnection(url, defaults);
  }

  /** A password that is taken for a part of a name would come back in the server's complaint. */
  private static String slipIn(String url) {
    if (!url.startsWith(PREFIX)) {
      return "does not begin with " + PREFIX;
    }
    String place = url.substring(PREFIX.length()).split("\\?", 2)[0];
    long slashes = place.chars().filter(it -> it == '/').count();
    Properties parts = Driver.parseURL(url, null);
    if (place.matches("//[^/]*@.*")) {
      return "has a user before its host";
    } else if (parts == null) {
      return slashes < 3
          ? "names no database"
          : slashes > 3 ? "has a slash too many" : "has a bad port, or a % that is no escape";
    }
    boolean hasStrayPassword =
        parts.stringPropertyNames().stream()
            .filter(name -> !name.endsWith("password"))
            .anyMatch(it -> parts.getProperty(it).toLowerCase(Locale.ROOT).contains("password="));
    return hasStrayPassword ? "needs a ? before its first setting, and an & before each other" : "";
  }
}
