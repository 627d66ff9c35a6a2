// Keeps a copy of a show's seat map from its WebSocket. SeatFeed.java describes the messages.

export const [FREE, HELD, SOLD] = [0, 1, 2];
export const STATE_NAMES = ["free", "held", "sold"];

const [LISTED, PACKED, TOUCHED] = [0, 1, 2];

export class SeatFeed {
  version = 0;
  /** Called with each seat that a message of changes lists. */
  onSeat = (_seat) => {};
  /** Called after each message, with whether it was a whole map. */
  onMessage = (_isWhole) => {};

  #bytes;
  #offset;

  constructor(seats) {
    this.states = new Uint8Array(seats);
    this.counts = [seats, 0, 0];
  }

  apply(bytes) {
    [this.#bytes, this.#offset] = [bytes, 1];
    const kind = bytes[0];
    if (kind === TOUCHED) {
      this.#number(); // from
    } else {
      this.states.fill(FREE);
      this.counts = [this.states.length, 0, 0];
    }
    this.version = this.#number();
    if (kind === PACKED) {
      for (let seat = 0; seat < this.states.length; seat++) {
        this.#set(seat, (bytes[this.#offset + (seat >> 2)] >> ((seat & 3) * 2)) & 3);
      }
    } else {
      for (let seat = -1; this.#offset < bytes.length; ) {
        const entry = this.#number();
        seat += 1 + (entry >> 2);
        this.#set(seat, entry & 3);
        if (kind !== LISTED) this.onSeat(seat);
      }
    }
    this.onMessage(kind !== TOUCHED);
  }

  #set(seat, state) {
    this.counts[this.states[seat]]--;
    this.counts[state]++;
    this.states[seat] = state;
  }

  /** Multiplies, since a version may outgrow the 32 bits that a shift allows. */
  #number() {
    let value = 0;
    for (let weight = 1; ; weight *= 128) {
      const byte = this.#bytes[this.#offset++];
      value += (byte & 127) * weight;
      if (!(byte & 128)) return value;
    }
  }
}
