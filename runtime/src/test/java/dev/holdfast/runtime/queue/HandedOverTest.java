package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandedOverTest {
  private static final class Item extends Outbox.Item {
    Item(ItemNumber number) {
      super(number, 1, false, false);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 300})
  void itAgreesWithATreeThroughNewItemsBacklogsStragglersAndUndoing(int usualSize) {
    var random = new SplittableRandom(usualSize);
    var handedOver = new HandedOver<Item>();
    var model = new TreeMap<ItemNumber, Item>();
    var open = new ArrayList<Item>();
    long newest = 0;
    long backlog = 0;
    for (int step = 0; step < 30_000; step++) {
      ItemNumber number =
          switch (random.nextInt(step / 5000 % 2 == 0 ? 1 : 8)) {
            case 1, 2 -> new ItemNumber(1, ++backlog);
            case 3 -> new ItemNumber(2, random.nextLong(newest + 1));
            default -> new ItemNumber(2, newest += 1 + random.nextInt(3));
          };
      assertThat(handedOver.find(number)).isSameAs(model.get(number));
      if (!model.containsKey(number)) {
        var item = new Item(number);
        handedOver.add(item);
        model.put(number, item);
        // A few stay for long, as calls that hang do.
        open.add(random.nextInt(500) == 0 ? 0 : open.size(), item);
      }
      int stay = step % 7000 == 0 ? 0 : 3;
      while (open.size() > stay + (stay == 0 ? 0 : random.nextInt(2 * usualSize))) {
        Item item = open.remove(random.nextInt(stay, open.size()));
        assertThat(handedOver.find(item.number())).isSameAs(item);
        handedOver.remove(item);
        model.remove(item.number());
        assertThat(handedOver.contains(item.number().toKey())).isFalse();
      }
      assertThat(handedOver.size).isEqualTo(model.size());
      if (!model.isEmpty()) {
        assertThat(handedOver.first()).isEqualTo(model.firstKey().toKey());
      }
    }
  }
}
