// Where each seat is, and what it is called. The server knows seats only by number.

export const LETTERS = "ABCDEFGHJKLMNPQRSTUV"; // I and O would pass for digits
export const ROWS_PER_BLOCK = 25;

const SEATS_PER_BLOCK = LETTERS.length * ROWS_PER_BLOCK;
const AISLE = 3;
const BLOCK_WIDTH = LETTERS.length + AISLE;
const BLOCK_HEIGHT = ROWS_PER_BLOCK + AISLE;
const FRONT = 7; // room for the stage

export function nameOf(seat) {
  return `${Math.floor(seat / LETTERS.length) + 1}${LETTERS[seat % LETTERS.length]}`;
}

/** Blocks of seats that face a stage, measured in seats. Low numbers are at the front and centre. */
export class Venue {
  constructor(seats) {
    this.seats = seats;
    this.blocks = Math.ceil(seats / SEATS_PER_BLOCK);
    // An odd number of columns, so that one of them faces the stage.
    this.columns = Math.floor(Math.sqrt(this.blocks * 1.7)) | 1;
    this.width = this.columns * BLOCK_WIDTH + AISLE;
    this.height = FRONT + Math.ceil(this.blocks / this.columns) * BLOCK_HEIGHT;
    this.stage = { x: this.width / 2 - 12, y: 1.2, width: 24, height: 3 };
  }

  /** The seat called `name`, or -1. */
  seatNamed(name) {
    const [, row, letter] = /^([1-9]\d*)\s*([A-Z])$/.exec(name.trim().toUpperCase()) ?? [];
    const seat = (Number(row) - 1) * LETTERS.length + LETTERS.indexOf(letter);
    return LETTERS.includes(letter) && seat < this.seats ? seat : -1;
  }

  /** A block's top left corner, and its run of seats. */
  block(index) {
    const turn = index % this.columns; // centre, right, left, further right, …
    const column = (this.columns >> 1) + (turn % 2 ? (turn + 1) / 2 : -turn / 2);
    const first = index * SEATS_PER_BLOCK;
    return {
      x: AISLE + column * BLOCK_WIDTH,
      y: FRONT + Math.floor(index / this.columns) * BLOCK_HEIGHT,
      first,
      count: Math.min(SEATS_PER_BLOCK, this.seats - first),
    };
  }

  /** A seat's top left corner. */
  place(seat) {
    const { x, y, first } = this.block(Math.floor(seat / SEATS_PER_BLOCK));
    const row = Math.floor((seat - first) / LETTERS.length);
    return { x: x + (seat % LETTERS.length), y: y + row };
  }

  /** The blocks that reach into a rectangle, with their labels. */
  blocksIn({ left, top, right, bottom }) {
    const blocks = [];
    const firstTier = Math.max(0, Math.floor((top - FRONT) / BLOCK_HEIGHT));
    for (let index = firstTier * this.columns; index < this.blocks; index++) {
      const block = this.block(index);
      if (block.y - AISLE > bottom) break;
      if (block.x - AISLE < right && block.x + BLOCK_WIDTH > left) blocks.push(block);
    }
    return blocks;
  }

  /** The seat at a point, or -1. */
  seatAt({ x, y }) {
    for (const block of this.blocksIn({ left: x, top: y, right: x, bottom: y })) {
      const [letter, row] = [Math.floor(x - block.x), Math.floor(y - block.y)];
      const offset = row * LETTERS.length + letter;
      if (letter >= 0 && letter < LETTERS.length && row >= 0 && offset < block.count) {
        return block.first + offset;
      }
    }
    return -1;
  }
}
