package dev.holdfast.runtime.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.Wtf8;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.state.Key;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Who used an idempotency key, and for which request. It is stored in front of the kept reply.
 *
 * <p>An upgrade may add, remove or change the authenticator between two attempts at one request. So
 * a different caller is not enough to show that a request is new: its content must differ too.
 */
final class KeyUse {
  private static final byte[] ANONYMOUS = {};
  private static final int CALLER_BYTES = 16;

  /** A checksum of the method, path, query and body. */
  private final long fingerprint;

  /** A digest of the caller's name. It is empty if there was no authenticator. */
  private final byte[] caller;

  /** Like the fingerprint, but without the query, where credentials may be. Zero if anonymous. */
  private final long content;

  private KeyUse(long fingerprint, byte[] caller, long content) {
    this.fingerprint = fingerprint;
    this.caller = caller;
    this.content = content;
  }

  static KeyUse of(ObjectRequest request) {
    long fingerprint = checksum(request, request.target());
    String name = request.caller();
    return name == null
        ? new KeyUse(fingerprint, ANONYMOUS, 0)
        : new KeyUse(fingerprint, digest(name), checksum(request, request.path()));
  }

  static KeyUse read(Decoder in) {
    long fingerprint = in.number();
    byte[] caller = in.bytes();
    return new KeyUse(fingerprint, caller, caller.length == 0 ? 0 : in.number());
  }

  void write(Encoder out) {
    out.number(fingerprint).bytes(caller);
    if (!isAnonymous()) {
      out.number(content);
    }
  }

  /** Returns whether this is certainly not another attempt at the request of {@code earlier}. */
  boolean isUnrelatedTo(KeyUse earlier) {
    return !isAnonymous()
        && !earlier.isAnonymous()
        && !Arrays.equals(caller, earlier.caller)
        && content != earlier.content;
  }

  /** An anonymous reply was open to anybody who repeated its request, and so it stays. */
  boolean mayHaveReplyOf(KeyUse earlier) {
    return fingerprint == earlier.fingerprint
        && (earlier.isAnonymous() || Arrays.equals(caller, earlier.caller));
  }

  /** Where this use and its reply lie, if an unrelated use has the key's own row. */
  Key rowByCaller(Key firstRow) {
    return firstRow.tag(0).tag(0).raw(caller);
  }

  /** Where such a use leaves a mark, which a repeat finds whatever its caller is called by then. */
  Key rowByContent(Key firstRow) {
    return firstRow.tag(0).tag(1).number(content);
  }

  private boolean isAnonymous() {
    return caller.length == 0;
  }

  /** Two checksums that processors compute directly. They guard against mistakes, not attacks. */
  private static long checksum(ObjectRequest request, String target) {
    byte[] line = (request.method() + " " + target + "\n").getBytes(UTF_8);
    var high = new CRC32C();
    high.update(line);
    high.update(request.body());
    var low = new CRC32();
    low.update(line);
    low.update(request.body());
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  private static byte[] digest(String name) {
    try {
      byte[] whole = MessageDigest.getInstance("SHA-256").digest(Wtf8.encode(name));
      return Arrays.copyOf(whole, CALLER_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
