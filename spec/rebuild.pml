/*
 * One shard through the loss and the rebuild of its coordinator (R1 to R6).
 *
 * It relies on holdfast.pml for what happens inside a generation, so a takeover is one step here,
 * and so is a write. No coordinator is ever really gone: a node that has stopped may join any
 * generation that its disk allows, and one that never stops goes on with the one that it has.
 * Replica 3 may replace replica 2 at any time.
 *
 * Each WITHOUT_ flag removes one rule.
 */

#ifndef REBUILDS        /* those that are cut short count too */
#define REBUILDS 1
#endif
#ifndef LOSSES          /* disks that are wiped, and nodes that are declared lost */
#define LOSSES 0
#endif
#ifndef HIDDEN          /* nodes that report an empty disk, and find their real one afterwards */
#define HIDDEN 0
#endif
#ifndef SILENT_ROLLBACKS
#define SILENT_ROLLBACKS 0
#endif
/*
 * ZOMBIES: a node that is declared lost runs on. WAIVER: a loss has just been accepted (D4).
 * UNDECIDED: a write may reach less than a majority.
 */

#define NODES 4
#define NONE 255
#define BIT(n) (1 << (n))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define MAJORITY(m, of) (COUNT((m) & (of)) >= 2)
#define OLD 7
#define NEW 11

#define OLD_SET 0
#define BOTH_SETS 1
#define NEW_SET 2
#define SEATS(sets) ((sets) == OLD_SET -> OLD : ((sets) == NEW_SET -> NEW : (OLD | NEW)))
#define QUORUM(m, sets) \
  (((sets) == NEW_SET || MAJORITY(m, OLD)) && ((sets) == OLD_SET || MAJORITY(m, NEW)))

/* A record is a number, in which the epoch weighs most, and then the version. 0 is no record. */
#define EPOCH(r) ((r) >> 11)
#define VERSION(r) ((r) >> 7 & 15)
#define WAIVED(r) ((r) >> 6 & 1)
#define EMPTIED(r) ((r) >> 2 & 15)
#define SETS(r) ((r) & 3)
#define NEXT_EPOCH (1 << 11)
#define NEXT_VERSION (1 << 7)
#define WAIVER_BIT (1 << 6)
#define FLOOR(g) (4 * (g))
#ifdef WAIVER
#define FIRST_RECORD (NEXT_EPOCH | WAIVER_BIT)
#else
#define FIRST_RECORD NEXT_EPOCH
#endif

/* A log is a number with one hexadecimal digit for each entry: its epoch, the first lowest. */
#define LENGTH(l) (((l) > 0) + ((l) > 15) + ((l) > 255) + ((l) > 4095))
#define PREFIX(l, p) ((l) & ((1 << (4 * (p))) - 1))
#define LAST_EPOCH(l) ((l) == 0 -> 0 : (l) >> (4 * (LENGTH(l) - 1)))
#define RANK(l) (8 * LAST_EPOCH(l) + LENGTH(l))

#define TRUSTED 0
#define UNPROVEN 1
#define LOST 2

/* A node goes by the record that it has seen (saved), and tells a rebuild the one that it kept. */
typedef Disk { int log; short saved, kept; byte trust, promised, ranIn }
Disk disks[NODES];
#define D disks[n]

/* A disk that is rolled back finds its old mark. Only a coordinator that counted later runs knows. */
Disk image;
byte imageOf = NONE, countedBy = NONE;

/* The generation that each node's present run has joined. */
byte runsIn[NODES];
byte declaredLost;

typedef Generation { short record; byte node; bool owning, provisional; int entries }
Generation generations[REBUILDS + 1];
#define G generations[g]

/* The rebuild that is under way: its generation, and what it has been told. */
byte asked, reported, present;
short newest;

/* Whether a claimant has passed T3 under any rebuilt record. */
bool reopened;

int released;
short epochsClaimed;
byte claims = CLAIMS, writes = WRITES, losses = LOSSES, unmounts = HIDDEN;
byte silent = SILENT_ROLLBACKS;
hidden byte i, trusted, lost, holders, savers;

#define HAS_SEAT(n) (SEATS(SETS(G.record)) & BIT(n))
#define BARRED (g > 0 -> declaredLost : 0)
#define ESTABLISHED (G.owning && LAST_EPOCH(released) == EPOCH(G.record) && released == G.entries)

#ifdef WITHOUT_R4_SEPARATE_LINKS
/* A node takes any record with a higher version for news. */
#define HEEDS(i) (runsIn[i] != NONE && (runsIn[i] == g -> \
  EPOCH(disks[i].saved) == EPOCH(G.record) : VERSION(G.record) > VERSION(disks[i].saved)))
#else
#define HEEDS(i) (runsIn[i] == g && EPOCH(disks[i].saved) == EPOCH(G.record))
#endif

/* T3, for one set, of which those in m have answered. */
#define ALL_OF(m, of) ((((m) | BARRED) & (of)) == (of))
#ifdef WITHOUT_D4_NAMING_THE_LOG
#define REACHES_WAIVER(m) true
#else
/* The waiver names the log that every disk starts with. */
#define HAS_LOG(m, i) (((m) & BIT(i)) && disks[i].log != 0)
#define REACHES_WAIVER(m) (HAS_LOG(m, 0) || HAS_LOG(m, 1) || HAS_LOG(m, 2) || HAS_LOG(m, 3))
#endif
#define ENOUGH(m, of) (WAIVED(G.record) -> (ALL_OF(m, of) && REACHES_WAIVER(m)) : \
  (MAJORITY((m) & trusted, of) || (ALL_OF(m, of) && !MAJORITY(lost, of))))
#define MAY_CHOOSE(m) ((SETS(G.record) == NEW_SET || ENOUGH(m, OLD)) && \
  (SETS(G.record) == OLD_SET || ENOUGH(m, NEW)))

/* Sorts the disks by what they are worth under generation g's record. */
inline appraise() {
  trusted = 0; lost = EMPTIED(G.record) | BARRED; holders = 0; savers = 0;
  for (i : 0 .. NODES - 1) {
    trusted = trusted | (disks[i].trust == TRUSTED -> BIT(i) : 0);
    lost = lost | (disks[i].trust == LOST -> BIT(i) : 0);
    holders = holders | (disks[i].log == G.entries -> BIT(i) : 0);
    savers = savers | (disks[i].saved == G.record -> BIT(i) : 0)
  }
  trusted = trusted & ~lost
}

inline endTenure(h) {
  generations[h].node = NONE; generations[h].owning = false; generations[h].entries = 0
}

inline stop(n) {
  if
  :: runsIn[n] != NONE && generations[runsIn[n]].node == n -> endTenure(runsIn[n])
  :: else
  fi;
  runsIn[n] = NONE
}

/* Nothing reads what is kept after the last rebuild, so it is cleared, which saves states. */
#define IS_OVER (generations[REBUILDS].record != 0)
#define KEPT (IS_OVER -> 0 : G.record)
#ifdef WITHOUT_R6
#define IS_GUESS false
#else
#define IS_GUESS G.provisional
#endif

/* R1 and R6: a replica saves the record that it sees, even one that takes its copy away. */
inline learn(n) {
  D.saved = G.record;
  D.kept = (IS_GUESS -> D.kept : KEPT);
  if
  :: n == 2 && SETS(G.record) == NEW_SET && !IS_GUESS ->
     D.log = 0; D.trust = LOST;
#ifdef WITHOUT_R1_KEEPING_AFTER_A_DROP
     D.kept = 0
#endif
  :: else
  fi
}

/* R6: an owner has passed T3, so the record that node k has seen is no longer a guess. */
inline keepOwned(k) {
  disks[k].kept = (g > 0 && !IS_OVER -> disks[k].saved : disks[k].kept)
}

inline copyDisk(to, from) {
  to.log = from.log; to.saved = from.saved; to.kept = (IS_OVER -> 0 : from.kept); to.trust = from.trust;
  to.promised = from.promised; to.ranIn = from.ranIn
}

#ifdef WITHOUT_R1_SAVING
#define REMEMBERED FIRST_RECORD
#else
#define REMEMBERED D.kept
#endif
#ifdef WITHOUT_R5_NEWEST_BY_EPOCH
#define IS_NEWER (!newest || VERSION(REMEMBERED) > VERSION(newest))
#else
#define IS_NEWER (REMEMBERED > newest)
#endif
#ifdef WITHOUT_R3_PROMISE
#define MAY_JOIN (g >= D.ranIn)
#else
#define MAY_JOIN (g >= D.ranIn && g >= D.promised)
#endif
#ifdef ZOMBIES
#define IS_OFF (BARRED & BIT(n))
#else
#define IS_OFF (declaredLost & BIT(n))
#endif
#define UNDER_WAY (asked == g && !G.record)
#define MAY_REPORT (UNDER_WAY && !((reported | declaredLost) & BIT(n)))

/* What node n does in generation g. */
inline nodeSteps(n) {
  if
  :: d_step { runsIn[n] == g && D.saved != G.record -> learn(n) }

  /* T1. The promise: no epoch is used twice. */
  :: d_step { runsIn[n] == g && HAS_SEAT(n) && claims > 0 ->
       claims--; G.record = G.record + NEXT_EPOCH + NEXT_VERSION;
       assert(!(epochsClaimed & BIT(EPOCH(G.record))));
       epochsClaimed = epochsClaimed | BIT(EPOCH(G.record));
       endTenure(g); G.node = n }

  /* D1 and R3: it restarts, and joins. R5: nothing proves a disk from an earlier generation. */
  :: d_step { runsIn[n] != g && G.record && MAY_JOIN && !IS_OFF ->
       stop(n);
#ifndef WITHOUT_R5_NO_PROOF
       D.trust = (g > D.ranIn && D.trust == TRUSTED -> UNPROVEN : D.trust);
#endif
       if
       :: n == imageOf && countedBy != NONE ->
          D.trust = (g <= countedBy && D.trust == TRUSTED -> UNPROVEN : D.trust); countedBy = NONE
       :: else
       fi;
       runsIn[n] = g; D.ranIn = g; learn(n) }

  /* R3: it restarts, promises, and reports. */
  :: d_step { MAY_REPORT ->
       stop(n); D.promised = g; reported = reported | BIT(n); present = present | BIT(n);
       newest = (IS_NEWER -> REMEMBERED : newest) }
  :: d_step { MAY_REPORT && unmounts > 0 -> stop(n); unmounts--; reported = reported | BIT(n) }

  /* Faults. Until it is declared lost, a dead node is just one that takes no steps. */
  :: d_step { g == asked && (G.record || newest) && losses > 0 && !(declaredLost & BIT(n)) &&
              !(reported & BIT(n)) ->
       losses--; declaredLost = declaredLost | BIT(n);
#ifndef ZOMBIES
       stop(n) }
  :: d_step { g == 0 && losses > 0 ->
       losses--; stop(n);
       D.log = 0; D.saved = 0; D.kept = 0; D.trust = LOST; D.promised = 0; D.ranIn = 0
#endif
     }
  :: d_step { g == 0 && silent > 0 && imageOf == NONE -> imageOf = n; copyDisk(image, D) }
  :: d_step { g == 0 && silent > 0 && imageOf == n ->
       silent--; stop(n); countedBy = D.ranIn; copyDisk(D, image) }
  fi
}

#define ALL_HEED(m) (G.node != NONE && ((m) & BIT(G.node)) && (!((m) & 1) || HEEDS(0)) && \
  (!((m) & 2) || HEEDS(1)) && (!((m) & 4) || HEEDS(2)) && (!((m) & 8) || HEEDS(3)))

#define IS_DURABLE(m) QUORUM((m) & ~EMPTIED(G.record), SETS(G.record))
#ifdef UNDECIDED
#define MAY_WRITE(m) true
#else
#define MAY_WRITE(m) IS_DURABLE(m)
#endif

/* What generation g's claimant or owner does with the nodes in m. */
inline tenureSteps(m) {
  if
  /* T2 and T3. */
  :: d_step { !G.owning && ALL_HEED(m) && (m & SEATS(SETS(G.record))) == m ->
       appraise();
       if
       :: MAY_CHOOSE(m) ->
          G.owning = true; keepOwned(G.node);
          reopened = reopened || (g > 0 && !IS_OVER);
          for (i : 0 .. NODES - 1) {
            G.entries = ((m & BIT(i)) && RANK(disks[i].log) > RANK(G.entries) ->
                         disks[i].log : G.entries)
          }
       :: else
       fi }

  /* T4, G2 and D3. The promise: whatever is released follows all that was ever released. */
  :: d_step { G.owning && writes > 0 && !WAIVED(G.record) && ALL_HEED(m) && MAY_WRITE(m) &&
              !((m & BIT(2)) && SETS(G.record) == NEW_SET) ->
       writes--; G.entries = G.entries | (EPOCH(G.record) << (4 * LENGTH(G.entries)));
       for (i : 0 .. NODES - 1) {
         if
         :: m & BIT(i) -> disks[i].log = G.entries; disks[i].trust = TRUSTED; keepOwned(i)
         :: else
         fi
       }
       if
       :: IS_DURABLE(m) ->
          assert(PREFIX(G.entries, LENGTH(released)) == released);
          released = G.entries
       :: else
       fi }
  fi
}

#ifdef WITHOUT_R3_HEARING_ALL
#define HAS_HEARD_ALL true
#else
#define HAS_HEARD_ALL ALL_OF(reported, SEATS(SETS(newest)))
#endif

proctype generation(byte g) {
end:
  do
  :: nodeSteps(0) :: nodeSteps(1) :: nodeSteps(2) :: nodeSteps(3)
  :: tenureSteps(1) :: tenureSteps(2) :: tenureSteps(3) :: tenureSteps(4) :: tenureSteps(5)
  :: tenureSteps(6) :: tenureSteps(7) :: tenureSteps(8) :: tenureSteps(9) :: tenureSteps(10)
  :: tenureSteps(11) :: tenureSteps(12) :: tenureSteps(13) :: tenureSteps(14) :: tenureSteps(15)

  /* R6: an established owner confirms a rebuilt record. */
  :: d_step { ESTABLISHED && G.provisional ->
       G.provisional = false; G.record = G.record + NEXT_VERSION }

  /* C2, and C3 with R2. */
  :: d_step { ESTABLISHED && !G.provisional && SETS(G.record) == OLD_SET && disks[3].log == G.entries &&
              disks[3].trust == TRUSTED ->
       G.record = G.record + NEXT_VERSION + 1 }
  :: d_step { ESTABLISHED && !G.provisional && SETS(G.record) == BOTH_SETS && G.node != 2 ->
       appraise();
#ifdef WITHOUT_R2
       savers = OLD | NEW;
#endif
       if
       :: QUORUM(holders & trusted, BOTH_SETS) && QUORUM(savers & trusted, BOTH_SETS) ->
          G.record = G.record + NEXT_VERSION + 1
       :: else
       fi }

  :: d_step { G.owning && WAIVED(G.record) -> G.record = G.record + NEXT_VERSION - WAIVER_BIT }

  /* Another rebuild begins, whether or not the one before has finished, or the coordinator is lost. */
  :: d_step { g == asked + 1 -> asked = g; reported = 0; present = 0; newest = 0 }

  /* R4 and R5. It has no roster, and knows only the nodes that the newest record names. */
  :: d_step { UNDER_WAY && newest && HAS_HEARD_ALL ->
#ifdef WITHOUT_R4_NEW_EPOCHS
       G.record = EPOCH(newest) * NEXT_EPOCH + SETS(newest);
#else
       G.record = FLOOR(g) * NEXT_EPOCH + SETS(newest);
#endif
#ifndef WITHOUT_R5_EMPTYING_SEATS
       G.record = G.record | (EMPTIED(newest) | (SEATS(SETS(newest)) & ~present)) << 2;
#endif
#ifdef WITHOUT_R5_ENDING_THE_WAIVER
       G.record = G.record | (newest & WAIVER_BIT);
#endif
       G.provisional = (g < REBUILDS);

       /* The promise: if every disk reports, a rebuild that reopened nothing has cost nothing. */
       appraise(); trusted = 0;
       assert(present != (OLD | NEW) || losses < LOSSES || reopened || MAY_CHOOSE(OLD | NEW));
       reported = 0; present = 0; newest = 0;
       reopened = reopened && !IS_OVER;
       for (i : 0 .. NODES - 1) { disks[i].kept = (IS_OVER -> 0 : disks[i].kept) }

       /* The promise: a shard that has lost no more than one disk can reopen. */
       assert(LOSSES - losses + HIDDEN - unmounts > 1 || MAY_CHOOSE(OLD | NEW)) }

  od
}

/* Node 0 owns epoch 1, and its one entry is on every disk, that of the learner included. */
init {
  byte n;
  atomic {
    for (n : 0 .. NODES - 1) { D.saved = FIRST_RECORD; D.kept = FIRST_RECORD; D.log = 1 }
    generations[0].record = FIRST_RECORD; generations[0].owning = true; generations[0].entries = 1;
    asked = 1; released = 1; epochsClaimed = BIT(1);
    for (n : 1 .. REBUILDS) { generations[n].node = NONE }
    for (n : 0 .. REBUILDS) { run generation(n) }
  }
}
