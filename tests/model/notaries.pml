/* The protocol of the notaries, for Spin. docs/internals/protocol.md has it; test_model.py runs it.
 *
 * Nothing has a clock, and each action may wait for ever. That covers every pause, cut, delay and
 * loss, and a notary that falls silent. There are four nodes and an array of two steps, and a batch
 * is one record.
 *
 * The check is stronger than promise 3: cells that are handed over have every write that was in the
 * log when the read began, acknowledged or not. So no other reader can have seen newer ones.
 *
 * Real notaries raise more marks: they merge them, and get notes beyond the quorum and for batches
 * that are given up. That can only turn more reads away.
 * With MAJORITY, the panels are those of level 5, which serve until an upgrade is over.
 * With SPARES, a panel of all four nodes has that many spare seats.
 * Each BUG_ name plants one bug. BATCHES and RESTARTS bound a run.
 */
#define NODES 4
#define HAS(set, member) ((set) >> (member) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define FIRST(set) ((set) & -(set))

#if defined(BUG_note_at_one_of_a_majority_panel) || defined(BUG_hear_one_of_a_majority_panel) || defined(BUG_shrink_a_majority_panel_without_a_note)
#define MAJORITY
#endif

#if defined(BUG_note_no_spare) || defined(BUG_hear_less_than_a_bench)
#define SPARES 1
#endif

#ifdef SPARES
#define FIRST_PANEL 15
#else
#define FIRST_PANEL 7
#define SPARES 0
#endif
#define SPARE(seats) ((seats == 15) * SPARES)

/* As in src/log/state/panel.h. */
#if defined(MAJORITY) && !defined(BUG_note_at_one_of_a_majority_panel)
#define NOTE_QUORUM(seats) ((COUNT(seats) + 1) / 2)
#elif defined(BUG_note_no_spare)
#define NOTE_QUORUM(seats) (seats != 0)
#else
#define NOTE_QUORUM(seats) ((seats != 0) + SPARE(seats))
#endif

/* A reader needs all but the spare seats, whichever those are. */
#if defined(BUG_hear_one_of_a_majority_panel)
#define HEARS_ENOUGH(clear, seats) (COUNT(clear) >= (COUNT(seats) == 2 -> 2 : 1))
#elif defined(MAJORITY) || defined(BUG_hear_two_of_three)
#define HEARS_ENOUGH(clear, seats) (COUNT(clear) >= 2)
#elif defined(BUG_hear_one_of_two)
#define HEARS_ENOUGH(clear, seats) (clear != 0 && (clear == seats || COUNT(seats) == 2))
#elif defined(BUG_trust_an_empty_panel)
#define HEARS_ENOUGH(clear, seats) (clear == seats)
#elif defined(BUG_hear_less_than_a_bench)
#define HEARS_ENOUGH(clear, seats) (clear != 0 && COUNT(clear) >= COUNT(seats) - 2 * SPARE(seats))
#else
#define HEARS_ENOUGH(clear, seats) (clear != 0 && COUNT(clear) >= COUNT(seats) - SPARE(seats))
#endif

mtype = { WRITE, UNSETTLE, PANEL, ENDED };

typedef Panel {
  byte seats; /* A set of nodes. */
  byte token[NODES]
}

/* The state at the log's end. */
byte version;
byte settled; /* A set of steps: none, the first, or both. */
byte written_at[2];
Panel panel;
byte ended; /* The seats whose notaries said farewell. */

/* The notaries. */
byte token[NODES];
byte marks[2 * NODES];
byte restarted;

#define MARK(node, step) marks[2 * (node) + (step)]
#define RUNS(node, named) (token[node] == named.token[node])

inline any_node(n) { if :: n = 0 :: n = 1 :: n = 2 :: n = 3 fi }
inline any_steps(set) { if :: set = 1 :: set = 2 :: set = 3 fi }
inline copy(to, from) { to.seats = from.seats; for (n : 0 .. NODES - 1) { to.token[n] = from.token[n] } }
inline empty_out(it) { it.seats = 0; for (n : 0 .. NODES - 1) { it.token[n] = 0 } }

inline raise(step) {
  if
#ifdef BUG_mark_with_the_last_version
  :: HAS(disturbed, step) && MARK(n, step) < seen -> MARK(n, step) = seen
#else
  :: HAS(disturbed, step) && MARK(n, step) <= seen -> MARK(n, step) = seen + 1
#endif
  :: else
  fi
}

/* What the record disturbs is judged by the state before it, as in src/log/apply/disturbance.cpp. */
inline choose_record() {
  if
  :: kind = WRITE; any_steps(subject);
#ifdef BUG_note_only_the_first_step
     disturbed = FIRST(subject) & settled
#else
     disturbed = subject & settled
#endif
  :: settled != 0 -> kind = UNSETTLE;
#ifndef BUG_unsettle_without_a_note
     disturbed = 3
#endif
  :: kind = PANEL;
     /* No panel, and one of each size that keeps a majority of the first, and that does not. */
     if :: next.seats = 0 :: next.seats = 3 :: next.seats = 12 :: next.seats = FIRST_PANEL :: next.seats = 14 fi;
     for (n : 0 .. NODES - 1) {
#ifdef BUG_seat_a_token_before_it_is_drawn
       next.token[n] = HAS(next.seats, n) * (token[n] + (n == 0))
#else
       next.token[n] = HAS(next.seats, n) * token[n]
#endif
     }
#if defined(BUG_grow_the_panel_without_a_note)
     disturbed = (panel.seats == 3 && next.seats == 7 && restarted == 0 -> 0 : 3)
#elif defined(BUG_shrink_a_majority_panel_without_a_note)
     disturbed = (panel.seats == 7 && next.seats == 3 && restarted == 0 -> 0 : 3)
#elif !defined(BUG_change_the_panel_without_a_note)
     disturbed = 3
#endif
  :: any_node(n);
     if
#ifdef BUG_log_a_word_as_a_farewell
     :: HAS(panel.seats & ~ended, n) -> kind = ENDED; subject = 1 << n
#else
     :: HAS(panel.seats & ~ended, n) && !RUNS(n, panel) -> kind = ENDED; subject = 1 << n
#endif
     :: else
     fi
  fi
}

inline apply_record() {
  version++;
  if
  :: kind == WRITE -> for (n : 0 .. 1) { written_at[n] = (HAS(subject, n) -> version : written_at[n]) }
  :: kind == UNSETTLE -> settled = settled >> 1
  :: kind == PANEL -> copy(panel, next); ended = 0
  :: kind == ENDED -> ended = ended | subject
  fi
}

inline forget_record() {
  empty_out(told); empty_out(next);
  kind = 0; subject = 0; seen = 0; disturbed = 0; done = 0; n = 0
}

/* An operator or a clone may say of any seat that it has ended. Such words count only if every seat
 * has one, and the promises assume that one of those is true, or that its notary has faded. To the
 * model that is the answer of a successor. */
#define HAS_QUORUM (disturbed == 0 || COUNT(done) >= NOTE_QUORUM(told.seats))
#ifdef BUG_append_before_the_note
#define IS_NOTED true
#else
#define IS_NOTED HAS_QUORUM
#endif
#ifdef BUG_append_behind_another_batch
#define FOLLOWS_THE_END (version < BATCHES)
#else
#define FOLLOWS_THE_END (seen == version)
#endif

proctype appender() {
  mtype kind;
  byte subject, seen, disturbed, n;
  byte done; /* The seats that have the note, or need none. */
  Panel told, next;
end:
  do
  :: atomic { kind == 0 && version < BATCHES ->
       choose_record();
       if :: kind != 0 -> seen = version; copy(told, panel); done = ended :: else fi;
       n = 0 }
  :: atomic { !HAS_QUORUM -> any_node(n); /* The note reaches a seat's address. */
       if
       :: HAS(told.seats, n) && RUNS(n, told) -> raise(0); raise(1); done = done | 1 << n
       /* A successor holds a lock that the seated notary held. */
       :: HAS(told.seats, n) && !RUNS(n, told) -> done = done | 1 << n
#ifdef BUG_take_words_of_most_seats
       :: COUNT(told.seats & ~(1 << n)) == 2 -> done = told.seats & ~(1 << n)
#endif
#ifdef BUG_succeed_by_address
       :: HAS(told.seats, n) -> done = done | 1 << n /* Another machine has taken the address. */
#endif
       :: else
       fi;
       n = 0 }
  :: d_step { kind != 0 && IS_NOTED && FOLLOWS_THE_END -> apply_record(); forget_record() }
  :: d_step { kind != 0 && seen != version -> forget_record() }
  od
}

/* The appender stands for whoever appends each batch. This one settles the next step, also
 * behind the back of an appender that has been deposed without knowing it. */
proctype rival() {
end:
  do
  :: d_step { version < BATCHES && settled != 3 -> version++; settled = settled << 1 | 1 }
  od
}

/* A notary that has ended for good is one whose successor never answers. */
proctype restarts() {
  byte n;
end:
  do
  :: atomic { restarted < RESTARTS -> restarted++; any_node(n); MARK(n, 0) = 0; MARK(n, 1) = 0;
#ifndef BUG_restart_with_the_old_token
       token[n]++;
#endif
       n = 0 }
  od
}

#ifdef FIND_A_READ
#define MATTERS began
#else
#define MATTERS stale /* No answer can make any other read wrong. */
#endif
#define IS_CLEAR(step) (!HAS(asked, step) || MARK(n, step) <= hi)
#define IS_STALE(step) (HAS(steps, step) && written_at[step] > hi)

/* A client that holds cells, or a node that has applied the log up to `hi`. A node that lags gives
 * what it would have given earlier, so the reader takes the state of any moment before its read. */
proctype reader() {
  byte hi, steps, asked, clear, n;
  bool began, stale;
  Panel named;
end_fetch:
  atomic {
    any_steps(steps);
#ifndef BUG_hold_new_steps
    if :: (steps & ~settled) != 0 -> steps = 0; goto end_fetch :: else fi;
#endif
#ifdef BUG_ask_only_of_the_first_step
    asked = FIRST(steps);
#else
    asked = steps;
#endif
    hi = version; copy(named, panel); n = 0
  }
end_read:
  do
  :: d_step { !began -> began = true; stale = IS_STALE(0) || IS_STALE(1);
#ifdef BUG_ask_the_newest_panel
       copy(named, panel); n = 0
#endif
     }
#ifdef BUG_take_an_answer_from_before_the_read
  :: atomic { any_node(n);
#else
  :: atomic { MATTERS -> any_node(n);
#endif
       if
#ifdef BUG_take_an_answer_with_any_token
       :: HAS(named.seats, n) && IS_CLEAR(0) && IS_CLEAR(1) -> clear = clear | 1 << n
#else
       :: HAS(named.seats, n) && RUNS(n, named) && IS_CLEAR(0) && IS_CLEAR(1) -> clear = clear | 1 << n
#endif
       :: else
       fi;
       n = 0 }
  :: atomic { began && HEARS_ENOUGH(clear, named.seats) ->
#ifdef FIND_A_READ
       /* Under a later panel, after a restart, and beside an overwrite of the other step. */
       assert(!(named.token[3] > 0 && steps == 1 && MARK(3, 1) > hi && HAS(clear, 3)));
#endif
       assert(!stale); break }
  od
}

init {
  atomic {
    if :: panel.seats = 0 :: panel.seats = 3 :: panel.seats = FIRST_PANEL fi;
    if :: settled = 0 :: settled = 1 :: settled = 3 fi;
    run appender(); run rival(); run restarts(); run reader()
  }
}
