package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Why a call has no answer to return. Which of the four it is says what you may do next. */
public abstract sealed class HoldfastException extends RuntimeException {
  private HoldfastException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** The answer is no, as for a seat that is taken. It is final: no attempt can still succeed. */
  public static final class Refused extends HoldfastException {
    private final int status;
    private final byte[] body;

    Refused(int status, byte[] body) {
      super(status + " " + new String(body, UTF_8), null);
      this.status = status;
      this.body = body;
    }

    /** Returns the HTTP status. It is 500 if the handler threw, which changes nothing. */
    public int status() {
      return status;
    }

    /** Returns the problem's {@code code}, such as {@code seat_taken}, or else "". */
    public String code() {
      try {
        return Holdfast.read(body, JsonNode.class).path("code").asString("");
      } catch (JacksonException notOurs) {
        return "";
      }
    }

    /** A balancer that has no backend for a moment may say 404, but not in a node's form. */
    boolean isAProxysNotFound() {
      try {
        JsonNode problem = Holdfast.read(body, JsonNode.class);
        return status == 404
            && !(problem.path("code").isString() && problem.path("detail").isString());
      } catch (JacksonException notOurs) {
        return status == 404;
      }
    }

    /**
     * Reads the whole problem, with whatever fields the application added.
     *
     * @throws JacksonException if it does not fit the type, or is not JSON, as a proxy's may not be
     */
    public <T> T as(Class<T> type) {
      return Holdfast.read(body, type);
    }
  }

  /**
   * Time ran out on a read, or on a change that no node or proxy was sent. It is safe to send anew.
   */
  public static final class NotRun extends HoldfastException {
    NotRun(Call<?, ?> call, Throwable cause) {
      super(call + " was not run: " + cause, cause);
    }
  }

  /**
   * The call may have taken effect, or may yet. To find out, send it with its {@link Call#key}. If
   * the cause is a {@code key_reused}, the key was first sent with other bytes or by another
   * caller: repeat the call exactly as it was then, or else read the object. If it is a {@code
   * key_expired}, only reading the object can tell.
   */
  public static final class OutcomeUnknown extends HoldfastException {
    private final String key;

    OutcomeUnknown(Call<?, ?> call, String key, Throwable cause) {
      super(call + " may or may not take effect: " + cause, cause);
      this.key = key;
    }

    /** Returns the idempotency key that the call went out under. */
    public String key() {
      return key;
    }
  }

  /**
   * The call succeeded, so a change was made, but the answer does not fit the route's type. Do not
   * send it anew. Read {@link #body}, or send it with its {@link Call#key} and the right type.
   */
  public static final class UnreadableAnswer extends HoldfastException {
    private final String key;
    private final String body;

    UnreadableAnswer(Call<?, ?> call, String key, byte[] body, Throwable cause) {
      super(
          call + " succeeded, but its answer is not a " + call.route.answerType().getName(), cause);
      this.key = key;
      this.body = new String(body, UTF_8);
    }

    /** Returns the idempotency key that a change went out under. */
    public String key() {
      return key;
    }

    /** Returns the answer's JSON or text. A redirect's is empty. */
    public String body() {
      return body;
    }
  }
}
