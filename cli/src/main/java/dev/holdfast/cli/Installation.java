package dev.holdfast.cli;

import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where this build's files lie, in a release archive or in a checkout. */
public final class Installation {
  private Installation() {}

  /** The jar that this code runs from. */
  public static Path jar() {
    try {
      return Path.of(
          Installation.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Larkfield Seats. */
  public static Path exampleJar() {
    Path released = jar().resolveSibling("examples/holdfast-larkfield.jar");
    return Files.exists(released)
        ? released
        : jar().resolveSibling("../../examples/larkfield/target/holdfast-larkfield.jar");
  }
}
