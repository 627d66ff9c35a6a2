"""Two feeds, and a watcher. A shop's fold copies its view, as the chat's does. A market's changes its view in place."""
import asyncio
import importlib
import re
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "tally"))
stage: Any = importlib.import_module("stage")

SOURCE = """
import dev.holdfast.api.*;
import java.time.Instant;
import java.util.*;

public final class Prices implements Application {
  record Price(String item, long cents) {}

  record Board(Map<String, Long> prices) {
    Board with(Price price) {
      var next = new LinkedHashMap<>(prices);
      next.put(price.item(), price.cents());
      return new Board(next);
    }
  }

  static final Feed<Board, Price> FEED = Feed.json("feed", Board.class, Price.class, Board::with);

  static final class Shop {
    final OrderedMap<String, Long> prices;
    final Counter count;
    final Publisher<Price> feed;

    Shop(Context self) {
      prices = self.map("prices", String.class, Long.class);
      count = self.counter("count");
      feed = self.publisher(FEED, () -> true, () -> {
        var all = new LinkedHashMap<String, Long>();
        prices.entries().forEach(it -> all.put(it.getKey(), it.getValue()));
        return new Board(all);
      });
    }

    Reply change(Request request) {
      for (long left = request.query("changes", 1, 1, 50_000); left > 0; left--) {
        long number = count.next();
        var price = new Price("item" + (100_000 + number % 50_000), number);
        prices.put(price.item(), price.cents());
        feed.publish(price);
      }
      return Reply.noContent();
    }
  }

  record Quote(int instrument, long bidInCents, long askInCents, Instant quotedAt) {}

  record Quotes(Map<Integer, Quote> all) {
    Quotes with(Quote quote) {
      all.put(quote.instrument(), quote);
      return this;
    }
  }

  static final Feed<Quotes, Quote> QUOTES = Feed.json("quotes", Quotes.class, Quote.class, Quotes::with);

  static final class Market {
    final Context self;
    final OrderedMap<Integer, Quote> quotes;
    final Counter count;
    final Publisher<Quote> feed;

    Market(Context self) {
      this.self = self;
      quotes = self.map("latest", Integer.class, Quote.class);
      count = self.counter("count");
      feed = self.publisher(QUOTES, () -> true, () -> {
        var all = new LinkedHashMap<Integer, Quote>();
        quotes.entries().forEach(it -> all.put(it.getKey(), it.getValue()));
        return new Quotes(all);
      });
    }

    Reply change(Request request) {
      for (long left = request.query("changes", 1, 1, 50_000); left > 0; left--) {
        long number = count.next();
        var quote = new Quote((int) (number % 120_000), 1000 + number % 97, 1100 + number % 97, self.now());
        quotes.put(quote.instrument(), quote);
        feed.publish(quote);
      }
      return Reply.noContent();
    }
  }

  public void define(Definition app) {
    app.type("shop", Shop::new).post("/shops/{id}", Shop::change).watch("/shops/{id}/feed", FEED);
    app.type("market", Market::new).post("/markets/{id}", Market::change).watch("/markets/{id}/feed", QUOTES);
  }
}
"""


class Watcher:
    def __init__(self) -> None:
        self.version, self.ending, self.heard_at = -1, "", time.monotonic()
        self.reads_from, self.largest = 0.0, 0

    async def follow(self, port: int, path: str = "/shops/a") -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        # On loopback the buffer would grow to hold tens of megabytes.
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        writer.write(b"GET " + path.encode() + b"/feed HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                     b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
        try:
            status = (await reader.readuntil(b"\r\n\r\n"))[9:12].decode()
            self.ending, text = "" if status == "101" else "refused with " + status, b""
            while not self.ending:
                await asyncio.sleep(self.reads_from - time.monotonic())
                kind, length = await reader.readexactly(2)
                self.heard_at = time.monotonic()
                if length >= 126:
                    length = int.from_bytes(await reader.readexactly(2 if length == 126 else 8), "big")
                body = await reader.readexactly(length)
                self.largest = max(self.largest, length)
                if kind & 15 == 8:
                    self.ending = f"closed with {int.from_bytes(body[:2], 'big')} {body[2:].decode()!r}"
                elif kind & 15 == 9:
                    writer.write(bytes([0x8A, 0x80 | length, 0, 0, 0, 0]) + body)
                elif kind & 15 < 2:
                    text = text or body
                    if kind & 0x80 and text:
                        found, text = re.search(rb'"version":(\d+)', text[:80]), b""
                        self.version = int(found[1]) if found else self.version
        except (OSError, EOFError):
            self.ending = "cut off"
        finally:
            writer.close()

    async def reaches(self, version: int) -> bool:
        end = time.monotonic() + 90
        while self.version < version and not self.ending and time.monotonic() < end:
            await asyncio.sleep(0.1)
        return self.version >= version


def build(folder: Path) -> str:
    out = folder / "classes"
    (out / "META-INF/services").mkdir(parents=True)
    (out / "META-INF/services/dev.holdfast.api.Application").write_text("Prices")
    (out / "Prices.java").write_text(SOURCE)
    subprocess.run([stage.JDK / "javac", "-proc:none", "-cp", "api/target/*:api/target/classes", "-d", out, out / "Prices.java"], check=True)
    subprocess.run([stage.JDK / "jar", "cf", folder / "prices.jar", "-C", out, "."], check=True)
    return str(folder / "prices.jar")
