package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.mistakes.Mistakes;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A 200 to an operator means that the order is carried out and saved. */
class OrdersIT {
  private static final Call SUSPEND = Call.of("PUT", "/objects/thing/a/suspended", "");
  private static final Call RESUME = Call.of("DELETE", "/objects/thing/a/suspended", "");
  private static final Call RETRY = Call.of("POST", "/parked/thing/a/retry", "");
  private static final Call READ = Call.get("/things/a");

  @Test
  void anOrderGets200OnlyOnceAMajorityHasIt() throws IOException {
    try (var site =
        new Site("orders", "--nodes=3", "--shards=1", "--app=" + Jars.of(Mistakes.class))) {
      Node owner = site.cluster.placement("thing", "a").owner();
      List<Node> others = site.cluster.nodes().stream().filter(it -> !it.equals(owner)).toList();
      Node door = others.getFirst();
      expect(200, door.admin().ask(SUSPEND));
      expect(503, door.ask(READ));
      expect(200, door.admin().ask(RESUME));
      expect(200, door.ask(READ));

      others.forEach(Node::kill);
      for (Call order : List.of(SUSPEND, RESUME, RETRY)) {
        expect(503, owner.admin().ask(order));
      }

      others.forEach(Node::start);
      await("all are back", () -> door.isReady() && door.seesFullStrength());
      await("it is suspended", () -> door.admin().ask(SUSPEND).status() == 200);
      site.cluster.nodes().forEach(Node::kill);
      site.cluster.nodes().forEach(Node::start);
      await("another object is served", () -> door.ask(Call.get("/things/b")).status() == 200);
      expect(503, door.ask(READ));
    }
  }
}
