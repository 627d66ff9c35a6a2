// This buyer's seats. They are kept in the tab's storage, so that a reload loses none, and repeats
// an unanswered request under its old key.

import { OutcomeUnknown, Refused, newKey } from "./holdfast.js";

const OPEN = new Set(["holding", "unknown", "held", "paid", "releasing"]);

export class Orders {
  onChange = () => {};

  #holdfast;
  #path;
  #buyer;

  constructor(holdfast, showPath) {
    this.#holdfast = holdfast;
    this.#path = showPath;
    const saved = JSON.parse(sessionStorage.getItem(showPath));
    this.#buyer = saved?.buyer ?? `guest-${newKey().slice(0, 8)}`;
    /** Newest first: `{seat, key, sentAt, state, hold, version}`. */
    this.all = saved?.all ?? [];
    this.#index();
    for (const order of this.all) {
      if (order.state === "holding" || order.state === "unknown") this.#hold(order);
      if (order.state === "releasing") this.release(order);
    }
  }

  buy(seat) {
    if (this.openBySeat.has(seat)) return;
    const sentAt = this.#holdfast.now();
    const order = { seat, key: `hf-${sentAt}-${newKey()}`, sentAt, state: "holding", version: 0 };
    this.all = [order, ...this.all.filter((old) => OPEN.has(old.state))];
    this.#changed();
    this.#hold(order);
  }

  async release(order) {
    order.state = "releasing";
    this.#changed();
    try {
      this.#learn(order, await this.#holdfast.delete(this.#holdPath(order), { key: `${order.key}-release` }));
    } catch (error) {
      // A release that may yet take effect stays open, so that a reload asks again.
      if (!(error instanceof OutcomeUnknown)) order.state = "failed";
    }
    this.#changed();
  }

  /** The feed says that a seat has changed, but not for whom. The hold's record does. */
  async refresh(order) {
    const isSettled = () => order.state === "held" || order.state === "paid";
    if (!isSettled()) return;
    const known = order.version;
    // Only a restore or an accepted loss takes a hold away. After any other error, the next whole map brings another try.
    const record = await this.#holdfast
      .get(this.#holdPath(order))
      .catch((error) => (error instanceof Refused && error.code === "not_found" ? { state: "lost", version: known } : null));
    // They also set versions back. No read is stale, so it outranks all that was known before it began.
    if (record && isSettled() && order.version === known) order.version = record.version;
    if (record && isSettled()) this.#learn(order, record);
    this.#changed();
  }

  async #hold(order) {
    const body = { buyer: this.#buyer, seats: [order.seat] };
    try {
      const { hold, version } = await this.#holdfast.post(`${this.#path}/holds`, body, { key: order.key, keyTime: order.sentAt });
      Object.assign(order, { state: "held", hold, version });
      this.refresh(order); // The feed may have run ahead of this answer.
    } catch (error) {
      if (error.cause?.code === "key_expired") await this.#findHold(order);
      else if (error instanceof OutcomeUnknown) order.state = "unknown";
      else order.state = error.code === "seat_taken" ? "taken" : "failed";
    }
    this.#changed();
  }

  /** It is too late to repeat the order, but the seat still names its hold, unless that has ended. */
  async #findHold(order) {
    try {
      const { hold } = await this.#holdfast.get(`${this.#path}/seats/${order.seat}`);
      const record = hold && (await this.#holdfast.get(this.#holdPath({ hold })));
      if (record?.buyer === this.#buyer) Object.assign(order, { hold, state: record.state, version: record.version });
      else order.state = "unanswered";
      this.refresh(order); // The feed may have run ahead of this answer.
    } catch {
      order.state = "unknown";
    }
  }

  #learn(order, { state, version }) {
    if (version >= order.version) Object.assign(order, { state, version });
  }

  #holdPath(order) {
    return `${this.#path}/holds/${order.hold}`;
  }

  #index() {
    const open = this.all.filter((order) => OPEN.has(order.state));
    this.openBySeat = new Map(open.map((order) => [order.seat, order]));
  }

  #changed() {
    this.#index();
    sessionStorage.setItem(this.#path, JSON.stringify({ buyer: this.#buyer, all: this.all }));
    this.onChange();
  }
}
