package dev.holdfast.bench.watch;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Reads a server's WebSocket frames as they stream past, keeping only the start of each message.
 * Netty's decoder would gather each one whole, and 50,000 watchers may be sent a megabyte each.
 */
final class FrameReader {
  private static final int CONTINUATION = 0;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;
  private static final int CONTROL_BYTES_MAX = 125;

  /** Hears of whole frames and messages. */
  interface Listener {
    void message(byte[] start, int length);

    void ping(byte[] payload);

    void closed();
  }

  private final Listener listener;
  private final int keptBytesMax;
  private final byte[] header = new byte[10];
  private int headerLength;
  private boolean inPayload;
  private boolean inMessage;
  private long payloadLeft;
  private byte[] message = new byte[32];
  private int messageLength;
  private byte[] control = new byte[0];

  FrameReader(Listener listener, int keptBytesMax) {
    this.listener = listener;
    this.keptBytesMax = keptBytesMax;
  }

  void read(ByteBuf in) {
    while (in.isReadable()) {
      if (inPayload) readPayload(in);
      else readHeaderByte(in.readByte());
      if (inPayload && payloadLeft == 0) endFrame();
    }
  }

  private void readHeaderByte(byte next) {
    header[headerLength++] = next;
    if (headerLength < 2) return;
    int size = header[1] & 0x7F;
    int sizeBytes = size == 127 ? 8 : size == 126 ? 2 : 0;
    if (headerLength < 2 + sizeBytes) return;
    payloadLeft = sizeBytes == 0 ? size : 0;
    for (int i = 0; i < sizeBytes; i++) payloadLeft = payloadLeft << 8 | (header[2 + i] & 0xFF);
    boolean legal =
        switch (opcode()) {
          case BINARY -> !inMessage;
          case CONTINUATION -> inMessage;
          case CLOSE, PING, PONG -> payloadLeft <= CONTROL_BYTES_MAX;
          default -> false;
        };
    if (!legal || header[1] < 0 || (header[0] & 0x70) != 0 || payloadLeft < 0) {
      throw new FeedException("a frame begins %02x %02x".formatted(header[0], header[1]));
    }
    if (opcode() >= CLOSE) control = new byte[size];
    else inMessage = true;
    inPayload = true;
  }

  private void readPayload(ByteBuf in) {
    int count = (int) Math.min(in.readableBytes(), payloadLeft);
    if (opcode() >= CLOSE) {
      in.readBytes(control, control.length - (int) payloadLeft, count);
    } else {
      int kept = Math.min(count, keptBytesMax - messageLength);
      if (messageLength + kept > message.length) {
        message = Arrays.copyOf(message, 2 * (messageLength + kept));
      }
      in.readBytes(message, messageLength, kept).skipBytes(count - kept);
      messageLength += kept;
    }
    payloadLeft -= count;
  }

  private void endFrame() {
    inPayload = false;
    headerLength = 0;
    if (opcode() == PING) listener.ping(control);
    if (opcode() == CLOSE) listener.closed();
    if (opcode() < CLOSE && header[0] < 0) {
      int length = messageLength;
      inMessage = false;
      messageLength = 0;
      listener.message(message, length);
    }
  }

  private int opcode() {
    return header[0] & 0x0F;
  }
}
