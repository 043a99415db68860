/* Upwell's C client. Indices start at 0, and buffers are dense, in C order.
 *
 * Calls block. Handles other than transactions are thread-safe, and work after a fork. A call that
 * fails gives a code other than UPWELL_OK, and `upwell_error` says why. Only UPWELL_OUTCOME_UNKNOWN
 * may have changed anything. */
#ifndef UPWELL_UPWELL_C_H
#define UPWELL_UPWELL_C_H

/* NOLINTBEGIN: this is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define UPWELL_MAX_RANK 8
#define UPWELL_KEY_BYTES 16

/* upwell/result.h explains them. */
typedef enum upwell_code {
  UPWELL_OK = 0,
  UPWELL_INVALID_ARGUMENT = 1,
  UPWELL_OUT_OF_RANGE = 2,
  UPWELL_NOT_FOUND = 3,
  UPWELL_ALREADY_EXISTS = 4,
  UPWELL_UNAVAILABLE = 5,
  UPWELL_OUTCOME_UNKNOWN = 6,
  UPWELL_DATA_LOSS = 7,
  UPWELL_DROPPED = 8,
  UPWELL_SHAPE_CHANGED = 9,
  UPWELL_LIMIT_EXCEEDED = 10,
  UPWELL_PERMISSION_DENIED = 11,
  UPWELL_TIMED_OUT = 12,
  UPWELL_CANCELLED = 13,
  UPWELL_IO_ERROR = 14,
  UPWELL_NO_SPACE = 15,
  UPWELL_QUOTA_EXCEEDED = 21
} upwell_code;

typedef struct upwell_cluster upwell_cluster;
typedef struct upwell_array upwell_array;
typedef struct upwell_group upwell_group;
typedef struct upwell_transaction upwell_transaction;

/* Fields after `shape` may be NULL, for the defaults of upwell/array_spec.h. */
typedef struct upwell_spec {
  const char* name;
  const char* dtype; /* NumPy's name, such as "float32". */
  int rank;
  const int64_t* shape;
  const int64_t* chunks;
  const char* const* dims;
  const char* order;
  const char* const* partition; /* Ends with NULL. */
  const void* fill_value;       /* One cell. */
} upwell_spec;

/* The indices start, start + stride, ..., `count` of them, along each of `rank` dimensions. */
typedef struct upwell_box {
  int rank;
  int64_t start[UPWELL_MAX_RANK];
  int64_t count[UPWELL_MAX_RANK];
  int64_t stride[UPWELL_MAX_RANK]; /* 0 means 1. */
} upwell_box;

/* Zero or NULL gives a field its default. */
typedef struct upwell_connect_options {
  double timeout_s;
  const char* credentials; /* A directory. */
  const char* priority;    /* "low", "normal" or "high", as far as the credentials allow. */
  const char* read_ahead;  /* The process's memory for it, such as "256MiB". "0" turns it off. */
} upwell_connect_options;

/* Describes this thread's last failure. Valid until its next one. */
const char* upwell_error(void);

/* `addresses` is "host:port[,host:port...]", or NULL for $UPWELL_CLUSTER. An operation gives up
 * after `timeout_s` without progress; 0 means 30 s. */
upwell_code upwell_connect(const char* addresses, double timeout_s, upwell_cluster** cluster);
upwell_code upwell_connect_with(const char* addresses, const upwell_connect_options* options,
                                upwell_cluster** cluster);
/* Arrays that are open stay usable. Takes NULL too, as does `upwell_close`. */
void upwell_disconnect(upwell_cluster* cluster);

upwell_code upwell_create(const upwell_cluster* cluster, const upwell_spec* spec,
                          upwell_array** array);
/* Its floats are rounded to that many bits of fraction as they are written. */
upwell_code upwell_create_rounded(const upwell_cluster* cluster, const upwell_spec* spec,
                                  int keep_bits, upwell_array** array);
upwell_code upwell_open(const upwell_cluster* cluster, const char* name, upwell_array** array);
/* Deletes an array, or a group with all below it. */
upwell_code upwell_remove(const upwell_cluster* cluster, const char* name);
upwell_code upwell_rename(const upwell_cluster* cluster, const char* from, const char* to);
/* The same, and deletes in that commit whatever has the name `to`. */
upwell_code upwell_replace(const upwell_cluster* cluster, const char* from, const char* to);
/* How much room a name holds, as its quota counts it, and that quota, or -1 if it has none. */
upwell_code upwell_usage(const upwell_cluster* cluster, const char* name, int64_t* charged_bytes,
                         int64_t* quota_bytes);
/* Blocks until an array or a group has the name. A negative `timeout_s` means no limit. */
upwell_code upwell_wait_for_name(const upwell_cluster* cluster, const char* name, double timeout_s);
void upwell_close(upwell_array* array);

/* These two never change, and give 0 and "" for NULL. The text lives as long as the handle. */
int upwell_rank(const upwell_array* array);
const char* upwell_dtype(const upwell_array* array);
/* Asks the cluster. `shape` gets `upwell_rank` extents. */
upwell_code upwell_shape(const upwell_array* array, int64_t* shape);

/* `dtype` and `bytes` describe the buffer, and must match the array and the box: nothing is
 * converted. A write is atomic, and synced on two nodes on return. A read is never stale or torn.
 */
upwell_code upwell_write(const upwell_array* array, const upwell_box* box, const char* dtype,
                         const void* cells, size_t bytes);
upwell_code upwell_read(const upwell_array* array, const upwell_box* box, const char* dtype,
                        void* cells, size_t bytes);

/* Has the nodes work out a statistic of the box, with cells masked and unpacked as in xarray. Bit d
 * of `over` reduces dimension d, and `values` gets the box's cells along the others. `weights` may
 * be null. Otherwise it has the box's cells along the dimensions in `weight_dims`. */
upwell_code upwell_reduce(const upwell_array* array, const upwell_box* box, const char* statistic,
                          int over, const double* weights, size_t weight_count, int weight_dims,
                          double* values, size_t value_count);

/* Shapes only grow. An extent of -1 stays as it is. */
upwell_code upwell_resize(const upwell_array* array, const int64_t* shape);
/* Frees steps start..stop-1 along the ordering dimension. */
upwell_code upwell_drop(const upwell_array* array, int64_t start, int64_t stop);
/* `text` is UTF-8. */
upwell_code upwell_set_text(const upwell_array* array, const char* attribute, const char* text);
upwell_code upwell_set_number(const upwell_array* array, const char* attribute, double number);
/* Keeps the type: `dtype` is "int8" to "uint64", "float32", "float64", "complex64" or "complex128".
 * One value reads back as a scalar, and any other `count` as an array. */
upwell_code upwell_set_attribute(const upwell_array* array, const char* attribute,
                                 const char* dtype, const void* values, size_t count);
/* Asks the cluster. `*count` is the room in `values`, and becomes the attribute's count of numbers,
 * or of bytes if it is text. With NULL for `values`, that is all. `dtype` is "text", which gets no
 * NUL at its end, or a type of integer or float. Floats may round, and any other change of a value
 * is refused. What is neither text nor real numbers reads as the text of its JSON. */
upwell_code upwell_get_attribute(const upwell_array* array, const char* attribute,
                                 const char* dtype, void* values, size_t* count);

/* Says that a step is whole. */
upwell_code upwell_publish(const upwell_array* array, int64_t step);
/* Blocks until the step is published. A negative `timeout_s` means no limit. */
upwell_code upwell_wait(const upwell_array* array, int64_t step, double timeout_s);
/* The newest published step, or -1. */
upwell_code upwell_latest(const upwell_array* array, int64_t* step);
/* Withdraws the step and all later ones, as before a model that restarts writes them again. The
 * first write to such a step empties it. With the second call, its other cells stay. */
upwell_code upwell_unpublish(const upwell_array* array, int64_t step);
upwell_code upwell_unpublish_keeping(const upwell_array* array, int64_t step);
/* Keeps `steps` steps, up to the newest published one. Older ones are dropped, now and whenever a
 * step is published. 0 keeps all from now on. */
upwell_code upwell_retain(const upwell_array* array, int64_t steps);

/* A group holds the arrays whose names begin with its name and a slash. Its steps run along
 * `time`, unless it says otherwise. Each call below is like the one for an array, and acts at once
 * on the group's run and its members. Dropping and retaining spare the times that label the steps.
 */
upwell_code upwell_group_create(const upwell_cluster* cluster, const char* name,
                                upwell_group** group);
upwell_code upwell_group_open(const upwell_cluster* cluster, const char* name,
                              upwell_group** group);
void upwell_group_close(upwell_group* group);
upwell_code upwell_group_set_text(const upwell_group* group, const char* attribute,
                                  const char* text);
upwell_code upwell_group_set_attribute(const upwell_group* group, const char* attribute,
                                       const char* dtype, const void* values, size_t count);
upwell_code upwell_group_get_attribute(const upwell_group* group, const char* attribute,
                                       const char* dtype, void* values, size_t* count);
/* How many steps it has, published or not. */
upwell_code upwell_group_length(const upwell_group* group, int64_t* steps);
upwell_code upwell_group_publish(const upwell_group* group, int64_t step);
upwell_code upwell_group_unpublish(const upwell_group* group, int64_t step);
upwell_code upwell_group_unpublish_keeping(const upwell_group* group, int64_t step);
upwell_code upwell_group_wait(const upwell_group* group, int64_t step, double timeout_s);
upwell_code upwell_group_latest(const upwell_group* group, int64_t* step);
upwell_code upwell_group_drop(const upwell_group* group, int64_t start, int64_t stop);
upwell_code upwell_group_retain(const upwell_group* group, int64_t steps);

/* These declare what a group's calls cover. The edits of the same names in transaction.h have the
 * rules. `patterns` and `members` hold patterns, one to a line, and may be NULL or empty. A `steps`
 * or `count` of 0 gives none. */
upwell_code upwell_group_set_steps(const upwell_group* group, const char* dim);
upwell_code upwell_group_set_members(const upwell_group* group, const char* patterns);
upwell_code upwell_group_set_cycles(const upwell_group* group, const char* format, int64_t steps,
                                    const char* members, int64_t count);
/* As `PlanSteps` in group_steps.h. An append may then leave a gap, if its step fits its time. */
upwell_code upwell_group_set_interval(const upwell_group* group, const char* dim, double seconds);
/* Deletes the cycles that are older than so many finished ones, from now on. 0 keeps all. */
upwell_code upwell_group_retain_cycles(const upwell_group* group, int64_t cycles);
/* Says that this cycle is whole. */
upwell_code upwell_group_finish(const upwell_group* cycle);
upwell_code upwell_finish(const upwell_array* cycle);

/* These name the dimension. An array refuses to drop or retain along one that does not look like
 * time unless it is named, to say that it is meant all the same. NULL names none. */
upwell_code upwell_drop_along(const upwell_array* array, const char* dim, int64_t start,
                              int64_t stop);
upwell_code upwell_retain_along(const upwell_array* array, const char* dim, int64_t steps);
upwell_code upwell_group_drop_along(const upwell_group* group, const char* dim, int64_t start,
                                    int64_t stop);
upwell_code upwell_group_retain_along(const upwell_group* group, const char* dim, int64_t steps);

/* A transaction collects changes to arrays of one cluster, which then commit all or not at all.
 * Committing or preparing empties it, whatever the outcome, and it can be used again. Once adding
 * to it has failed, so do those two, which keeps a step that lacks a variable from showing. */
upwell_code upwell_transaction_begin(const upwell_cluster* cluster,
                                     upwell_transaction** transaction);
/* Commits nothing more, but waits for a commit that was started, as the program's exit does too. If
 * that fails, it prints why, and the program's exit status becomes 1 instead of 0. To handle the
 * failure yourself, call `upwell_transaction_wait` first. Takes NULL too. */
void upwell_transaction_close(upwell_transaction* transaction);
/* Copies the cells. The box may reach into a step that the commit adds. */
upwell_code upwell_transaction_write(upwell_transaction* transaction, const upwell_array* array,
                                     const upwell_box* box, const char* dtype, const void* cells,
                                     size_t bytes);
upwell_code upwell_transaction_resize(upwell_transaction* transaction, const upwell_array* array,
                                      const int64_t* shape);
upwell_code upwell_transaction_publish(upwell_transaction* transaction, const upwell_array* array,
                                       int64_t step);
/* Adds step number `step` to all of a group's arrays, stores `time` as its coordinate, and
 * publishes it. The step may exist already, but must not be published or leave a gap, and no other
 * step may have that time. Only a withdrawn step can get another time than it had, and its old
 * cells then become fill. The coordinate is the array that is named after the dimension, and must
 * be able to hold `time` exactly. A group that only has members gives `time` to each that counts it
 * in the same units as the first. Write any other coordinate in the same transaction. */
upwell_code upwell_transaction_append(upwell_transaction* transaction, const upwell_group* group,
                                      int64_t step, double time);
/* Syncs the cells on the nodes, shows nothing, and gives a ticket: bytes for the process that will
 * commit. They last until the next call on the transaction. See `Cluster::Prepare` in upwell.h. */
upwell_code upwell_transaction_prepare(upwell_transaction* transaction, const void** ticket,
                                       size_t* bytes);
/* Includes prepared parts in the commit. Takes one ticket, or several end to end. */
upwell_code upwell_transaction_add_tickets(upwell_transaction* transaction, const void* tickets,
                                           size_t bytes);
upwell_code upwell_transaction_commit(upwell_transaction* transaction);

/* Like a commit, but it goes on behind the caller, who may collect the next at once. Nothing is
 * saved until `upwell_transaction_wait` says so. One is under way at a time: a start or a commit
 * first waits for the last, and if that failed, gives its failure and commits nothing. */
upwell_code upwell_transaction_start(upwell_transaction* transaction);
/* Gives the outcome of the commit that was started, once. */
upwell_code upwell_transaction_wait(upwell_transaction* transaction);
/* Whether that wait would block. */
int upwell_transaction_busy(const upwell_transaction* transaction);
/* Makes every later commit or start one rank's part of a collective write, in which the parts of
 * all the ranks commit at once or not at all. All give the run's one key from `upwell_new_key`, and
 * commit equally often. They meet in the background, and no other process can then take a rank's
 * place. A key of your own choice joins only the ranks of one process. */
upwell_code upwell_transaction_share(upwell_transaction* transaction, const void* key, size_t bytes,
                                     int rank, int ranks);
/* The same for upwell_mpi.h, whose ranks have met already: they have just had a new key broadcast.
 */
upwell_code upwell_transaction_share_broadcast(upwell_transaction* transaction, const void* key,
                                               size_t bytes, int rank, int ranks);
/* Issues a key for one run. It has only letters and digits, and no zero at its end. */
void upwell_new_key(unsigned char key[UPWELL_KEY_BYTES]);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif
