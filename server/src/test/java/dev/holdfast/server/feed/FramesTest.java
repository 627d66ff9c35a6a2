package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.serving.feed.Watch;
import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class FramesTest {
  private final Frames frames = new Frames();

  @Test
  void onlyTheLargestOfTheFramesThatAreStillPinnedIsLeftOutOfTheCount() {
    ByteBuf large = pin(100);
    ByteBuf middling = pin(50);
    ByteBuf small = pin(10);
    assertThat(frames.pinnedBytesBesidesLargest()).isEqualTo(60);

    large.release();
    frames.sweep();
    assertThat(frames.pinnedBytesBesidesLargest()).isEqualTo(10);

    middling.release();
    small.release();
    frames.sweep();
    assertThat(frames.pinnedBytesBesidesLargest()).isZero();
  }

  private ByteBuf pin(int frameBytes) {
    var message = new Watch.Message(new Watch.Place(0, 0), new byte[frameBytes - 2]);
    return frames.share(message, Frames.BINARY).retain();
  }
}
