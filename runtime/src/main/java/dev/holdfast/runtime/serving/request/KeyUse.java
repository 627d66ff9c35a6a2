package dev.holdfast.runtime.serving.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.Wtf8;
import dev.holdfast.runtime.object.turn.Parts;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.state.Key;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.LongSupplier;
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

  /** It is stored in one field with the caller, whose length tells which of the two it holds. */
  private static final int DIGEST_BYTES = 15;

  private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(KeyUse::newSha);

  /** A checksum of the method, path, query and body. Only rows with no digest hold one. */
  private final LongSupplier fingerprint;

  /** A digest of the same, since a checksum can be matched on purpose. Older rows have none. */
  private final byte[] digest;

  /** A digest of the caller's name. It is empty if there was no authenticator. */
  private final byte[] caller;

  /** Like the fingerprint, but without the query, where credentials may be. Zero if anonymous. */
  private final long content;

  private KeyUse(LongSupplier fingerprint, byte[] digest, byte[] caller, long content) {
    this.digest = digest;
    this.fingerprint = fingerprint;
    this.caller = caller;
    this.content = content;
  }

  static KeyUse of(ObjectRequest request) {
    LongSupplier fingerprint = () -> checksum(request, request.target());
    byte[] digest = digest(DIGEST_BYTES, line(request, request.target()), request.body());
    String name = request.caller();
    return name == null
        ? new KeyUse(fingerprint, digest, ANONYMOUS, 0)
        : new KeyUse(
            fingerprint,
            digest,
            digest(CALLER_BYTES, Wtf8.encode(name)),
            checksum(request, request.path()));
  }

  static KeyUse read(Decoder in) {
    long fingerprint = in.number();
    int length = in.length();
    byte[] digest = in.raw(length % CALLER_BYTES);
    byte[] caller = in.raw(length - digest.length);
    return new KeyUse(() -> fingerprint, digest, caller, caller.length == 0 ? 0 : in.number());
  }

  void write(Encoder out) {
    out.number(0).number(digest.length + caller.length).raw(digest).raw(caller);
    if (!isAnonymous()) {
      out.number(content);
    }
  }

  /** Returns how many bytes {@link #write} takes. */
  int sizeBytes() {
    return 1
        + Encoder.sizeOfBytes(digest.length + caller.length)
        + (isAnonymous() ? 0 : Encoder.sizeOf(content));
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
    boolean isSame =
        earlier.digest.length == 0
            ? fingerprint.getAsLong() == earlier.fingerprint.getAsLong()
            : Arrays.equals(digest, earlier.digest);
    return isSame && (earlier.isAnonymous() || Arrays.equals(caller, earlier.caller));
  }

  /** Where this use and its reply lie, if an unrelated use has the key's own row. */
  Key rowByCaller(Key firstRow) {
    return firstRow.tag(0).tag(0).raw(caller);
  }

  /** Where such a use leaves a mark, which a repeat finds whatever its caller is called by then. */
  Key rowByContent(Key firstRow) {
    return firstRow.tag(0).tag(1).number(content);
  }

  void listParts(Parts parts) {
    parts.add(digest);
  }

  private boolean isAnonymous() {
    return caller.length == 0;
  }

  /** Two checksums that processors compute directly. They guard against mistakes, not attacks. */
  private static long checksum(ObjectRequest request, String target) {
    byte[] line = line(request, target);
    var high = new CRC32C();
    high.update(line);
    high.update(request.body());
    var low = new CRC32();
    low.update(line);
    low.update(request.body());
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  private static byte[] line(ObjectRequest request, String target) {
    return (request.method() + " " + target + "\n").getBytes(UTF_8);
  }

  private static byte[] digest(int length, byte[]... parts) {
    MessageDigest sha = SHA_256.get();
    sha.reset(); // Its last use may have ended in an error.
    for (byte[] part : parts) {
      sha.update(part);
    }
    return Arrays.copyOf(sha.digest(), length);
  }

  private static MessageDigest newSha() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
