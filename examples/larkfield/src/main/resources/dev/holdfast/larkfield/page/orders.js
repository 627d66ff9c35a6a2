// This buyer's seats. They are kept in the tab's storage, so that a reload loses none, and repeats
// an unanswered request under its old key.

import { randomId, request } from "./http.js";

const OPEN = new Set(["holding", "held", "paid", "releasing"]);

export class Orders {
  onChange = () => {};

  #path;
  #buyer;

  constructor(showPath) {
    this.#path = showPath;
    const saved = JSON.parse(sessionStorage.getItem(showPath));
    this.#buyer = saved?.buyer ?? `guest-${randomId().slice(0, 8)}`;
    /** Newest first: `{seat, key, state, hold, version}`. */
    this.all = saved?.all ?? [];
    this.#index();
    for (const order of this.all) {
      if (order.state === "holding") this.#hold(order, 2);
      if (order.state === "releasing") this.release(order);
    }
  }

  buy(seat) {
    if (this.openBySeat.has(seat)) return;
    const order = { seat, key: randomId(), state: "holding", version: 0 };
    this.all = [order, ...this.all.filter((old) => OPEN.has(old.state))];
    this.#changed();
    this.#hold(order, 1);
  }

  async release(order) {
    order.state = "releasing";
    this.#changed();
    const key = `${order.key}-release`;
    this.#learn(order, await request("DELETE", this.#holdPath(order), { key }));
  }

  /** The feed says that a seat has changed, but not for whom. The hold's record does. */
  async refresh(order) {
    const isSettled = () => order.state === "held" || order.state === "paid";
    if (!isSettled()) return;
    const answer = await request("GET", this.#holdPath(order));
    if (isSettled()) this.#learn(order, answer);
  }

  async #hold(order, firstAttempt) {
    const body = { buyer: this.#buyer, seats: [order.seat] };
    const options = { body, key: order.key, firstAttempt };
    const answer = await request("POST", `${this.#path}/holds`, options);
    if (answer.status === 201) {
      Object.assign(order, { state: "held", hold: answer.body.hold, version: answer.body.version });
      this.refresh(order); // The feed may have run ahead of this answer.
    } else {
      order.state = answer.body.code === "seat_taken" ? "taken" : "failed";
    }
    this.#changed();
  }

  #learn(order, { status, body }) {
    if (status !== 200) {
      order.state = "failed";
    } else if (body.version >= order.version) {
      Object.assign(order, { state: body.state, version: body.version });
    }
    this.#changed();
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
