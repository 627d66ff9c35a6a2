package dev.holdfast.replication.wire;

/** Bytes from a socket or a disk are not what their decoder expects. */
public class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
