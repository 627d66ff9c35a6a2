/*
 * One shard of Holdfast, as replication/ builds it. README.md says what is left out, and why.
 *
 * There are no queues. What a tenure has heard stays in its memory until it acts on it, which is a
 * late answer. A replica may take any prefix of any tenure's log at any time, even after that
 * tenure has ended, which is a late, repeated or reordered append. Loss is a step never taken.
 *
 * Each WITHOUT_ flag removes one rule.
 */

#ifndef WRITES
#define WRITES 0
#endif
#ifndef RESTARTS            /* kills and reboots */
#define RESTARTS 0
#endif
#ifndef ROLLBACKS           /* old or empty disks that their mark gives away */
#define ROLLBACKS 0
#endif
#ifndef SILENT_ROLLBACKS    /* the same after a reboot, with no mark to tell */
#define SILENT_ROLLBACKS 0
#endif
#ifndef VOTERS
#define VOTERS 3
#endif

/* CHANGE: replica 3 replaces replica 2. RESEAT: 3 is the new disk of 2's node, and 2 lives on. */
#if defined(CHANGE) || defined(RESEAT)
#define NODES 4
#else
#define NODES VOTERS
#endif
#define OLD ((1 << VOTERS) - 1)
#define NEW 11
#define BIT(n) (1 << (n))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define MAJORITY(m, of) (2 * COUNT((m) & (of)) > VOTERS)

/* A log is a number with one octal digit for each entry: its epoch, the first entry lowest. */
#define LENGTH(l) (((l) > 0) + ((l) > 7) + ((l) > 63) + ((l) > 511) + ((l) > 4095))
#define PREFIX(l, p) ((l) & ((1 << (3 * (p))) - 1))
#define EXTENDED(l, e) ((l) | ((e) << (3 * LENGTH(l))))
#define LAST_EPOCH(l) ((l) == 0 -> 0 : (l) >> (3 * (LENGTH(l) - 1)))
#ifdef WITHOUT_T3_RANKING_BY_EPOCH
#define RANK(l) LENGTH(l)
#else
#define RANK(l) (8 * LAST_EPOCH(l) + LENGTH(l))
#endif

#define TRUSTED 0
#define UNPROVEN 1
#define LOST 2
#define DROPPED 3

#define OLD_SET 0
#define BOTH_SETS 1
#define NEW_SET 2
#define QUORUM(m, sets) \
  (((sets) == NEW_SET || MAJORITY(m, OLD)) && ((sets) == OLD_SET || MAJORITY(m, NEW)))

#define OVER 0
#define CLAIMING 1
#define OWNING 2

/* The coordinator's record. */
byte epoch, voters, settledBy;

/* Each replica. Its log is what it has synced; an owner's own disk is one more follower. */
short log[NODES];
byte promise[NODES], trust[NODES];

typedef Ownership {
  byte state, node, sets, barrier, durable, jointFrom;
  short entries;
  byte said[3];           /* who answered the fence, by trust */
  byte acked[NODES];
  byte trustAt[NODES];
  byte metNewDiskAt
}
Ownership tenures[EPOCHS + 1];
#define T tenures[e]

/* The longest log that any output has revealed. */
short released;

/* One read whose answer would be stale, and who has confirmed its round. */
byte staleReadAt, echoed;

byte writes = WRITES, restarts = RESTARTS, rollbacks = ROLLBACKS, silent = SILENT_ROLLBACKS;
hidden byte i, j, holders;
hidden short revealed;

#define SEATS(sets) ((sets) == OLD_SET -> OLD : ((sets) == NEW_SET -> NEW : (OLD | NEW)))
#define ESTABLISHED (T.state == OWNING && T.durable >= T.barrier)

#ifdef WITHOUT_T2_FENCING
#define HEEDS(n) (trust[n] != DROPPED)
#else
#define HEEDS(n) (trust[n] != DROPPED && promise[n] <= e)
#endif

#ifdef WITHOUT_T4_BARRIER
#define PAST_BARRIER true
#else
#define PAST_BARRIER (p >= T.barrier)
#endif

#ifdef WITHOUT_D1_FORGETTING_OLD_RUNS
#define SUPERSEDED false
#else
#define SUPERSEDED (n == 2 && T.metNewDiskAt)
#endif

#ifdef WITHOUT_D3_CATCHING_UP_TO_RESEAT
#define MAY_RESEAT true
#else
#define MAY_RESEAT (T.acked[3] >= T.metNewDiskAt)
#endif

/* T3, for one set. */
#define ANSWERED (T.said[TRUSTED] | T.said[UNPROVEN] | T.said[LOST])
#if defined(WITHOUT_T3_ALL_VOTERS)
#define ENOUGH(of) MAJORITY(T.said[TRUSTED] | T.said[UNPROVEN], of)
#elif defined(WITHOUT_T3_LOST_LIMIT)
#define ENOUGH(of) (MAJORITY(T.said[TRUSTED], of) || (ANSWERED & (of)) == (of))
#else
#define ENOUGH(of) (MAJORITY(T.said[TRUSTED], of) \
  || ((ANSWERED & (of)) == (of) && !MAJORITY(T.said[LOST], of)))
#endif
#ifdef WITHOUT_C2_TAKEOVER_OF_BOTH
#define MAY_CHOOSE (T.sets == OLD_SET -> ENOUGH(OLD) : ENOUGH(NEW))
#else
#define MAY_CHOOSE ((T.sets == NEW_SET || ENOUGH(OLD)) && (T.sets == OLD_SET || ENOUGH(NEW)))
#endif

/* Ends each tenure of node n before the given epoch. Its entries may still be in the network. */
inline endTenures(before) {
  for (i : 1 .. before - 1) {
    if
    :: tenures[i].state != OVER && tenures[i].node == n ->
       if
       :: tenures[i].state == CLAIMING -> tenures[i].entries = 0
       :: else
       fi;
       tenures[i].state = OVER; tenures[i].node = 0; tenures[i].barrier = 0;
       tenures[i].jointFrom = 0; tenures[i].metNewDiskAt = 0;
       for (j : 0 .. 2) { tenures[i].said[j] = 0 }
       for (j : 0 .. NODES - 1) { tenures[i].acked[j] = 0 }
    :: else
    fi
  }
}

/* T2: the newest record that a replica has seen is its promise. G4: it ends its older tenure. */
inline learn() {
  promise[n] = (e > promise[n] -> e : promise[n]);
#ifndef WITHOUT_G4_FENCE_IS_FINAL
  endTenures(e)
#endif
}

inline drop() {
  endTenures(EPOCHS + 1);
  log[n] = 0; trust[n] = DROPPED; promise[n] = 0
}

inline restart(verdict) {
  endTenures(EPOCHS + 1);
  for (i : 1 .. EPOCHS) { tenures[i].trustAt[n] = 0 }
  trust[n] = (verdict > trust[n] -> verdict : trust[n]);
#ifdef WITHOUT_D1_FRESH_PROMISES
  promise[n] = LAST_EPOCH(log[n]);
#else
  promise[n] = epoch;
#endif
#ifdef CHANGE
  if
  :: n == 2 && voters == NEW_SET -> drop()
  :: else
  fi
#endif
}

inline findHolders(position) {
  holders = 0;
  for (i : 0 .. NODES - 1) { holders = holders | (T.acked[i] >= position -> BIT(i) : 0) }
}

/* The promise: whatever is released agrees with all that was ever released. */
inline release() {
  revealed = PREFIX(T.entries, p);
  assert(PREFIX(revealed, LENGTH(released)) == PREFIX(released, p));
  released = (p > LENGTH(released) -> revealed : released);
  T.durable = p
}

/* One step, by or about tenure e, replica n and position p. */
inline step() {
  if
  /* T1. */
  :: d_step { p == 0 && e == epoch + 1 && (SEATS(voters) & BIT(n)) && trust[n] != DROPPED ->
       epoch = e; learn();
       T.state = CLAIMING; T.node = n; T.entries = log[n]; T.sets = voters;
       T.said[trust[n]] = BIT(n) }

  /* T2. A voter with a better log promises too, but its answer does not help this claimant. */
  :: d_step { p == 0 && T.state == CLAIMING && HEEDS(n) && !(ANSWERED & BIT(n)) ->
       learn();
#ifndef WITHOUT_T3_BEST_LOG
       if
       :: RANK(log[n]) > RANK(T.entries)
       :: else ->
#endif
#ifdef RESEAT
          if
          :: n == 3 && T.sets == OLD_SET ->
             T.said[LOST] = T.said[LOST] | (ANSWERED & BIT(2) -> 0 : BIT(2))
          :: else -> T.said[trust[n]] = T.said[trust[n]] | BIT(n)
          fi
#else
          T.said[trust[n]] = T.said[trust[n]] | BIT(n)
#endif
#ifndef WITHOUT_T3_BEST_LOG
       fi
#endif
     }

  /* T3. A claimant fetches some of a log that goes on from where its own ends. */
#ifdef WITHOUT_T3_FETCHING_ONLY_WHAT_FOLLOWS
#define FOLLOWS true
#else
#define FOLLOWS (PREFIX(log[n], LENGTH(T.entries)) == T.entries)
#endif
  :: d_step { T.state == CLAIMING && p > LENGTH(T.entries) && p <= LENGTH(log[n]) && HEEDS(n) &&
              FOLLOWS ->
       learn();
       T.entries = T.entries | (PREFIX(log[n], p) - PREFIX(log[n], LENGTH(T.entries)));
       log[T.node] = T.entries }

  /* T3 and T4. */
  :: d_step { p == 0 && n == 0 && T.state == CLAIMING && MAY_CHOOSE ->
       T.state = OWNING; T.entries = EXTENDED(T.entries, e); T.barrier = LENGTH(T.entries);
       T.jointFrom = (T.sets == BOTH_SETS -> T.barrier : 0);
       for (j : 0 .. 2) { T.said[j] = 0 } }

  :: d_step { p == 0 && n == 0 && ESTABLISHED && writes > 0 ->
       writes--; T.entries = EXTENDED(T.entries, e) }

  /* D3: the owner first hears from this run of an untrusted replica. */
  :: d_step { p == 0 && T.state == OWNING && trust[n] != TRUSTED && HEEDS(n) && !T.trustAt[n] ->
#ifdef WITHOUT_D3_CATCHING_UP
       trust[n] = TRUSTED;
#else
       T.trustAt[n] = LENGTH(T.entries);
#endif
     }

  /* A replica takes the log through p, cuts off what differs, syncs and acknowledges. */
  :: d_step { p > 0 && T.state != CLAIMING && p <= LENGTH(T.entries) && HEEDS(n) &&
              (trust[n] == TRUSTED || T.trustAt[n]) ->
       learn();
       log[n] = (PREFIX(log[n], p) == PREFIX(T.entries, p) -> log[n] : PREFIX(T.entries, p));
       if
       :: trust[n] != TRUSTED && p >= T.trustAt[n] ->
          trust[n] = TRUSTED;
          for (i : 1 .. EPOCHS) { tenures[i].trustAt[n] = 0 }
       :: else
       fi;
       if
       :: T.state == OWNING && trust[n] == TRUSTED && p > T.acked[n] &&
          !SUPERSEDED -> T.acked[n] = p
       :: else
       fi }

  /* G2 and T4. */
  :: d_step { n == 0 && T.state == OWNING && p > T.durable && PAST_BARRIER ->
       findHolders(p);
       if
#ifdef WITHOUT_G2_MAJORITY
       :: holders & BIT(T.node) -> release()
#else
       :: QUORUM(holders, T.sets) -> release()
#endif
       :: else
       fi }

  /* G3. Only a read that would be stale is followed, and it must never be answered. */
  :: d_step { p == 0 && n == 0 && !staleReadAt && ESTABLISHED &&
              LENGTH(T.entries) < LENGTH(released) ->
       staleReadAt = e;
#ifdef WITHOUT_G3_FRESH_ROUND
       findHolders(1); echoed = holders
#else
       echoed = BIT(T.node)
#endif
     }
  :: d_step { p == 0 && staleReadAt == e && trust[n] == TRUSTED && HEEDS(n) && !SUPERSEDED ->
       learn(); echoed = echoed | BIT(n) }
  :: d_step { p == 0 && n == 0 && staleReadAt == e && T.state == OWNING ->
#ifdef WITHOUT_G3_CONFIRMATION
       assert(false)
#else
       assert(!QUORUM(echoed, T.sets))
#endif
     }

#ifdef SNAPSHOTS
  /* A snapshot of what is durable, however late. A crash may come between its two steps. */
#define SNAPSHOT_FITS (p > 0 && T.state != CLAIMING && p <= LENGTH(T.entries) && HEEDS(n) \
  && p <= LENGTH(released) && PREFIX(T.entries, p) == PREFIX(released, p))
#ifdef WITHOUT_SNAPSHOT_ONLY_AHEAD
#define LACKS true
#else
#define LACKS (PREFIX(log[n], p) != PREFIX(T.entries, p))
#endif
  :: d_step { SNAPSHOT_FITS && LACKS -> learn(); log[n] = PREFIX(log[n], p - 1) }
  :: d_step { SNAPSHOT_FITS && LACKS -> learn(); log[n] = PREFIX(T.entries, p) }

  /* T3. A claimant takes such a snapshot from a voter, beyond the end of its own log. */
#ifdef WITHOUT_T3_BORROWING_ONLY_AHEAD
#define BEYOND (p > 0)
#else
#define BEYOND (p > LENGTH(T.entries))
#endif
  :: d_step { T.state == CLAIMING && BEYOND && HEEDS(n) && p <= LENGTH(log[n]) &&
              p <= LENGTH(released) && PREFIX(log[n], p) == PREFIX(released, p) ->
       learn(); T.entries = PREFIX(log[n], p); log[T.node] = T.entries }
#endif

#ifdef CHANGE
  /* C1 and C2: asking, and the coordinator's write, which may come after the owner has died. */
#ifdef WITHOUT_C2_BOTH_BEFORE_ASKING
  :: d_step { p == 0 && n == 0 && ESTABLISHED && epoch == e && voters == OLD_SET && T.acked[3] ->
       voters = BOTH_SETS; T.jointFrom = LENGTH(T.entries) }
#else
  :: d_step { p == 0 && n == 0 && ESTABLISHED && T.sets == OLD_SET && T.acked[3] ->
       T.sets = BOTH_SETS; T.jointFrom = LENGTH(T.entries) }
  :: d_step { p == 0 && n == 0 && epoch == e && voters == OLD_SET && T.sets == BOTH_SETS ->
       voters = BOTH_SETS }
#endif

  /* C3. */
  :: d_step { p == 0 && n == 0 && ESTABLISHED && epoch == e && voters == BOTH_SETS &&
              T.node != 2 ->
       findHolders(T.jointFrom);
       if
#ifdef WITHOUT_C3_DURABLE_IN_BOTH
       :: false
#else
       :: !QUORUM(holders, BOTH_SETS)
#endif
       :: else -> voters = NEW_SET; settledBy = e
       fi }
  :: d_step { p == 0 && n == 2 && e == 1 && voters == NEW_SET && trust[n] != DROPPED -> drop() }
#ifdef WITHOUT_C3_FRESH_RECORD
  :: d_step { p == 0 && trust[n] == DROPPED && T.state == OWNING && T.sets != NEW_SET ->
       trust[n] = LOST }
#endif
#endif

#ifdef RESEAT
  /* The owner first hears from the new disk, and from then on counts nothing from the old. */
  :: d_step { p == 0 && n == 3 && T.state == OWNING && T.node != 2 && !T.metNewDiskAt ->
       T.metNewDiskAt = LENGTH(T.entries); T.acked[2] = 0; T.acked[3] = 0 }

  /* The new disk takes its predecessor's seat in one compare-and-set. */
  :: d_step { p == 0 && n == 0 && T.state == OWNING && epoch == e && voters == OLD_SET &&
              T.metNewDiskAt && trust[3] == TRUSTED && MAY_RESEAT ->
       voters = NEW_SET; settledBy = e }
#endif

  :: d_step { p == 0 && n == 0 && T.state == OWNING && settledBy == e -> T.sets = NEW_SET }

  /* Faults. A kill leaves the mark, so the disk is trusted; a reboot does not. */
  :: d_step { p == 0 && e == 1 && restarts > 0 && trust[n] != DROPPED ->
       restarts--;
#ifdef WITHOUT_SYNC_BEFORE_ACK
       log[n] = (log[n] == 0 -> 0 : PREFIX(log[n], LENGTH(log[n]) - 1));
#endif
       restart(TRUSTED) }
  :: d_step { p == 0 && e == 1 && restarts > 0 && trust[n] != DROPPED ->
       restarts--; restart(UNPROVEN) }

  /* An old disk holds some log that is no better than the present one, perhaps of another epoch. */
#define IS_OLDER (p <= LENGTH(T.entries) && RANK(PREFIX(T.entries, p)) <= RANK(log[n]) \
  && trust[n] != DROPPED)
  :: d_step { rollbacks > 0 && IS_OLDER ->
       rollbacks--; log[n] = PREFIX(T.entries, p);
#ifdef WITHOUT_D2_MARK
       restart(TRUSTED)
#else
       restart(LOST)
#endif
     }
  :: d_step { silent > 0 && IS_OLDER ->
       silent--; log[n] = PREFIX(T.entries, p); trust[n] = UNPROVEN; restart(UNPROVEN) }
  :: else
  fi
}

init {
  byte e, n, p;
#if NODES > VOTERS
  trust[3] = LOST;
#endif
  do
  :: atomic {
       select (e : 1 .. EPOCHS); select (n : 0 .. NODES - 1); select (p : 0 .. EPOCHS + WRITES);
       step();
       e = 0; n = 0; p = 0
     }
  od
}
