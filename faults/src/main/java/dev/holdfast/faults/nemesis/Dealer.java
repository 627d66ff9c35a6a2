package dev.holdfast.faults.nemesis;

import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.nemesis.Arsenal.Outage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Makes all of a run's choices, from its seed. */
final class Dealer {
  private final Nemesis.Plan plan;
  private final RandomGenerator random;
  private final Deck<Episode> episodes;
  private final Deck<Harm> harms;
  private final Deck<Damage> damages;
  private final Deck<Outage> outages;

  Dealer(Nemesis.Plan plan) {
    this.plan = plan;
    random = new SplittableRandom(plan.seed());
    List<Episode> round =
        plan.episodes().stream()
            .flatMap(episode -> Collections.nCopies(episode.weight, episode).stream())
            .toList();
    episodes = new Deck<>(round.isEmpty() ? plan.episodes() : round, random);
    harms = new Deck<>(plan.harms(), random);
    damages = new Deck<>(List.of(Damage.values()), random);
    outages = new Deck<>(List.of(Outage.values()), random);
  }

  RandomGenerator random() {
    return random;
  }

  Duration repairGrace() {
    return plan.repairGrace();
  }

  boolean has(Harm harm) {
    return plan.harms().contains(harm);
  }

  Episode episode() {
    return episodes.deal();
  }

  List<Episode> closingEpisodes() {
    return plan.episodes().stream().filter(Episode::isClosing).toList();
  }

  Damage damage() {
    return damages.deal();
  }

  Outage outage() {
    return outages.deal();
  }

  /** Returns the next harm that suits a victim, or a kill if the plan has none. */
  Harm harmFor(Member victim, boolean mayDestroy) {
    return Stream.generate(harms::deal)
        .limit(2L * plan.harms().size())
        .filter(harm -> mayDestroy || !harm.destroys())
        .filter(harm -> victim instanceof Node || harm.suitsCoordinator())
        .findFirst()
        .orElse(Harm.KILL);
  }

  /** Returns one of these that is in the plan, or a kill if none is. */
  Harm oneOf(Harm... choices) {
    List<Harm> planned = Stream.of(choices).filter(this::has).toList();
    return planned.isEmpty() ? Harm.KILL : oneOf(planned);
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
