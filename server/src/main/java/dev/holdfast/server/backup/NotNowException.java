package dev.holdfast.server.backup;

/**
 * A step of a backup, a restore or a deploy cannot be done, or not any more. Starting over may
 * succeed.
 */
public final class NotNowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotNowException(String why) {
    super(why);
  }

  public String why() {
    return String.valueOf(getMessage());
  }
}
