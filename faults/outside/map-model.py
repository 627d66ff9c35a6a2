#!/usr/bin/env python3
"""Has a crowd write, read, scan and delete maps with keys and values of every size, under faults, and replays its turns against a model.

    python3 faults/outside/map-model.py --seed 1        # from the root of a built checkout, in a network of its own

Exit: 0 if every result was the model's, 1 if not, 2 if it could not tell.
"""

import argparse
import bisect
import collections
import importlib
import itertools
import random
import sys
import threading
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parent / "open/slow"))
rigs: Any = importlib.import_module("staging.rig")
versions: Any = importlib.import_module("staging.versions")

STORE = """record Steps(String name, List<String> steps) {}
  record Results(String life, long turn, List<String> results) {}
  static byte[] valueOf(int length, int seed) {
    var value = new byte[length];
    for (int i = 0; i < length; i++) value[i] = (byte) (seed + i * 7);
    return value; }
  static String describe(byte[] value) {
    int seed = value.length == 0 ? 0 : value[0] & 255;
    return Arrays.equals(value, valueOf(value.length, seed)) ? value.length + ":" + seed : "damaged"; }
  static <K> String apply(OrderedMap<K, byte[]> map, K key, String[] step) {
    switch (step[0]) {
      case "put" -> map.put(key, valueOf(Integer.parseInt(step[3]), Integer.parseInt(step[4])));
      case "remove" -> map.remove(key);
      case "get" -> { return map.get(key).map(App::describe).orElse("-"); }
      default -> {
        int limit = Integer.parseInt(step[3]);
        var rows = new StringJoiner(",");
        (step[0].equals("first") ? map.first(limit) : map.after(key, limit)).forEach(it -> rows.add(it.getKey() + "=" + describe(it.getValue())));
        return rows.toString(); } }
    return null; }
  static final class Store { final Context self; final Cell<String> life; final Counter turns;
    final OrderedMap<Long, byte[]> queue, numbers; final OrderedMap<String, byte[]> names;
    Store(Context self) {
      this.self = self;
      life = self.cell("life", String.class);
      turns = self.counter("turns");
      queue = self.map("q", Long.class, byte[].class);
      numbers = self.map("numbers", Long.class, byte[].class);
      names = self.map("names", String.class, byte[].class); }
    Reply run(Request request) {
      Steps asked = request.body(Steps.class);
      if (life.get().isEmpty()) life.set(asked.name());
      var done = new Results(life.get().orElseThrow(), turns.next(), new ArrayList<>());
      for (String line : asked.steps()) {
        String[] step = line.split(" ");
        if (line.equals("delete")) { self.delete(); continue; }
        if (line.equals("throw")) throw new IllegalStateException("as ordered");
        String result = step[1].equals("names") ? apply(names, step[2], step)
            : apply(step[1].equals("queue") ? queue : numbers, Long.valueOf(step[2]), step);
        if (result != null) done.results().add(result); }
      return Reply.ok(done); } }
  public void define(Definition app) { app.type("store", Store::new).post("/stores/{id}", Store::run); }"""
# For each object: its clients, its keys in a map, the share of steps that read, and one turn in how many deletes it.
OBJECTS = {"vast": (5, 300_000, 0.3, 10**9), "blind": (4, 50_000, 0.004, 3000), "tiny": (4, 40, 0.3, 40), "brief": (4, 8000, 0.2, 500)}
Turn = tuple[int, list[str], list[str]]


def new_step(dice: random.Random, keys: int, reads: float, place: int) -> str:
    where = dice.choice(["queue", "numbers", "names"])
    number = dice.randrange(dice.choice([8, min(keys, 500), keys]))
    key = str((number - keys // 2) << dice.choice([0, 0, 40]))
    if where == "queue":
        key = str(place - dice.choice([0, 0, 0, 1, 5, 300, number]))
    elif where == "names":
        key = "k" * dice.choice([0, 1, 4, 5, 6, 7, 13, 40, 900 if number < 8 else 2]) + str(number)
    if dice.random() < reads:
        return dice.choice([f"get {where} {key}"] * 8 + [f"{how} {where} {key} {dice.choice([1, 3, 20])}" for how in ("first", "after")])
    if dice.random() < 0.25:
        return f"remove {where} {key}"
    length = dice.choice([0, 1, 20, 20, 20, 120, 250, 505, 1020, 4090 if dice.random() < 0.3 else 20, 70_000 if dice.random() < 0.003 else 9])
    length += dice.choice([0, 0, dice.randrange(18)])
    return f"put {where} {key} {length} {dice.randrange(256) if length else 0}"


def replay(turns: list[Turn]) -> str:
    """Returns the first surprise in one life of an object, or nothing."""
    values: dict[tuple[str, Any], str] = {}
    orders: dict[str, list[Any]] = collections.defaultdict(list)
    for number, (turn, steps, results) in enumerate(sorted(turns), 1):
        if turn != number:
            return f"turn {turn} came where {number} was due"
        found = iter(results)
        for how, where, text, *more in (it.split() for it in steps if it != "delete"):
            key, order = text if where == "names" else int(text), orders[where]
            if how == "put":
                if (where, key) not in values:
                    bisect.insort(order, key)
                values[where, key] = ":".join(more)
            elif how == "remove":
                if values.pop((where, key), None):
                    del order[bisect.bisect_left(order, key)]
            else:
                start = 0 if how == "first" else bisect.bisect(order, key)
                rows = (f"{it}={values[where, it]}" for it in order[start : start + int(more[0] if more else 0)])
                wanted = values.get((where, key), "-") if how == "get" else ",".join(rows)
                if (got := next(found)) != wanted:
                    return f"in turn {turn}, {how} {where} {text} gave {got[:200]}, and not {wanted[:200]}"
    return ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--heap", default="256m", help="a small one makes rows leave memory sooner")
    options = parser.parse_args()
    lives: dict[tuple[str, str], list[Turn]] = collections.defaultdict(list)
    numbers, is_over, dice, broken = itertools.count(), threading.Event(), random.Random(options.seed), list[str]()

    def work(name: str, dice: random.Random) -> None:
        _, keys, reads, lifetime = OBJECTS[name]
        while not is_over.is_set():
            number = next(numbers)
            steps = [new_step(dice, keys, reads, number * 64 + it // 3) for it in range(dice.choice([1, 5, 40, 190]))]
            steps += ["delete"] * (dice.randrange(lifetime) == 0) + ["throw"] * (dice.random() < 0.01)
            body, key = {"name": str(number), "steps": steps}, {"Idempotency-Key": str(number)}
            while (got := rig.ask(dice.choice(list(rig.nodes)), "POST", f"/stores/{name}", body, key))[0] in (0, 429, 503):
                time.sleep(0.1)
            if got[0] != (500 if "throw" in steps else 200):
                broken.append(f"STATUS: {name} answered {got}")
            elif got[0] == 200:
                lives[name, got[1]["life"]].append((got[1]["turn"], steps, got[1]["results"]))

    with rigs.Rig(versions.jar(STORE), 21000, "--shards", 2, heap=options.heap) as rig:
        names = [name for name, (clients, *_) in OBJECTS.items() for _ in range(clients)]
        threads = [threading.Thread(target=work, args=(it, random.Random(dice.random())), daemon=True) for it in names]
        for thread in threads:
            thread.start()
        end = time.monotonic() + options.seconds
        while time.monotonic() < end:
            time.sleep(dice.uniform(5, 20))
            rigs.staged(rig.hurt(dice), "the cluster did not return to full strength")
        is_over.set()
        for thread in threads:
            thread.join(90)
            rigs.staged(not thread.is_alive(), "a request was never answered")
    turns = [it for life in lives.values() for it in life]
    print(f"{sum(len(it[1]) for it in turns)} steps in {len(turns)} turns of {len(lives)} lives, with {dict(rig.log)}")
    rigs.verdict(broken + [f"MODEL: {name}: {surprise}" for name, life in lives.items() if (surprise := replay(life))])


if __name__ == "__main__":
    main()
