package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads HTTP/1.1 responses whose framing is untidy, and yet has one meaning. Netty refuses those,
 * as a proxy must. Here it would leave a card charged, with an approval that is never read.
 *
 * <p>Netty reads the head. Its rules for chunks cannot be relaxed, so it is not told of those.
 */
class UntidyDecoder extends HttpResponseDecoder {
  private static final Pattern CHUNK_SIZE = Pattern.compile("0*(\\p{XDigit}{1,7})[ \\t]*(;.*)?");
  private static final Pattern PADDING = Pattern.compile("(?<=^|,)\\s*\\+?0*(?=\\d)");

  private Next next = Next.NO_CHUNKS;
  private int chunkBytesLeft;

  private enum Next {
    NO_CHUNKS,
    SIZE,
    DATA,
    END_OF_DATA,
    TRAILER
  }

  /** Keeps from Netty what it would refuse. */
  private static final class Head extends DefaultHttpHeaders {
    private final List<Object> codings = new ArrayList<>(0);
    private boolean isChunked;
    private boolean hasLength;

    Head() {
      super(_ -> {}, _ -> {});
    }

    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (HttpHeaderNames.TRANSFER_ENCODING.contentEqualsIgnoreCase(name)) {
        codings.add(value);
        for (String coding : value.toString().split(",", -1)) {
          isChunked |= coding.strip().equalsIgnoreCase("chunked");
        }
      } else if (HttpHeaderNames.CONTENT_LENGTH.contentEqualsIgnoreCase(name)) {
        hasLength = true;
        super.add(name, PADDING.matcher(value.toString().strip()).replaceAll(""));
      } else {
        return super.add(name, value);
      }
      return isChunked ? remove(HttpHeaderNames.CONTENT_LENGTH) : this;
    }
  }

  UntidyDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxHeaderSize(Call.HEADER_BYTES_MAX)
            .setAllowDuplicateContentLengths(true)
            .setStrictLineParsing(false));
  }

  /** Chunks overrule a length, but something on the way may have gone by that. */
  static boolean allowsReuse(HttpResponse response) {
    return HttpUtil.isKeepAlive(response)
        && !(response.headers() instanceof Head head && head.isChunked && head.hasLength);
  }

  boolean isChunked() {
    return next != Next.NO_CHUNKS;
  }

  @Override
  protected HttpMessage createMessage(String[] firstLine) {
    var plain = (HttpResponse) super.createMessage(firstLine);
    return new DefaultHttpResponse(plain.protocolVersion(), plain.status(), new Head());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (next != Next.NO_CHUNKS) {
      decodeChunks(in, out);
      return;
    }
    super.decode(context, in, out);
    if (!out.isEmpty()
        && out.getLast() instanceof HttpResponse response
        && response.headers() instanceof Head head) {
      head.add(HttpHeaderNames.TRANSFER_ENCODING, head.codings);
      next = head.isChunked && response.decoderResult().isSuccess() ? Next.SIZE : next;
    }
  }

  /**
   * Netty would take the close for the end of the body. It is whole once its last chunk has come.
   */
  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (next == Next.NO_CHUNKS) {
      super.decodeLast(context, in, out);
    } else if (next == Next.TRAILER) {
      out.add(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  private void decodeChunks(ByteBuf in, List<Object> out) {
    if (next == Next.DATA) {
      int bytes = Math.min(chunkBytesLeft, in.readableBytes());
      out.add(new DefaultHttpContent(in.readRetainedSlice(bytes)));
      chunkBytesLeft -= bytes;
      next = chunkBytesLeft == 0 ? Next.END_OF_DATA : next;
      return;
    }
    String line = readLine(in);
    if (line == null) {
      return;
    } else if (next == Next.SIZE) {
      Matcher size = CHUNK_SIZE.matcher(line.strip());
      require(size.matches(), "a chunk has no size");
      chunkBytesLeft = Integer.parseInt(size.group(1), 16);
      next = chunkBytesLeft == 0 ? Next.TRAILER : Next.DATA;
    } else if (next == Next.END_OF_DATA) {
      require(line.isEmpty(), "a chunk is longer than its size");
      next = Next.SIZE;
    } else if (line.isEmpty()) {
      out.add(LastHttpContent.EMPTY_LAST_CONTENT);
      next = Next.NO_CHUNKS;
      reset();
    }
  }

  private static @Nullable String readLine(ByteBuf in) {
    int bytes = in.bytesBefore((byte) '\n');
    require(bytes >= 0 || in.readableBytes() <= Call.HEADER_BYTES_MAX, "a line has no end");
    if (bytes < 0) {
      return null;
    }
    String line = in.readCharSequence(bytes + 1, ISO_8859_1).toString();
    return line.substring(0, line.endsWith("\r\n") ? bytes - 1 : bytes);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new CorruptedFrameException("the response cannot be read: " + otherwise);
    }
  }
}
