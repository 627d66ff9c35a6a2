package dev.holdfast.replication;

/** Checks that stay on in production. A node that fails one must stop, never carry on. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String violation) {
    if (!holds) {
      throw new Violation(violation);
    }
  }

  /** Something that the protocol rules out has happened. */
  public static final class Violation extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }
}
