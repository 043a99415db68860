/* Upwell's C client. Indices start at 0, and buffers are dense, in C order.
 *
 * Calls block. Handles are thread-safe, and work after a fork. A call that fails gives a code other
 * than UPWELL_OK, and `upwell_error` says why. Only UPWELL_OUTCOME_UNKNOWN may have changed
 * anything. */
#ifndef UPWELL_UPWELL_C_H
#define UPWELL_UPWELL_C_H

/* NOLINTBEGIN: this is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define UPWELL_MAX_RANK 8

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
  UPWELL_NO_SPACE = 15
} upwell_code;

typedef struct upwell_cluster upwell_cluster;
typedef struct upwell_array upwell_array;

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
upwell_code upwell_open(const upwell_cluster* cluster, const char* name, upwell_array** array);
/* Deletes an array, or a group with all below it. */
upwell_code upwell_remove(const upwell_cluster* cluster, const char* name);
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

/* Shapes only grow. An extent of -1 stays as it is. */
upwell_code upwell_resize(const upwell_array* array, const int64_t* shape);
/* Frees steps start..stop-1 along the ordering dimension. */
upwell_code upwell_drop(const upwell_array* array, int64_t start, int64_t stop);
/* `text` is UTF-8. */
upwell_code upwell_set_text(const upwell_array* array, const char* attribute, const char* text);
upwell_code upwell_set_number(const upwell_array* array, const char* attribute, double number);

/* Says that a step is whole. */
upwell_code upwell_publish(const upwell_array* array, int64_t step);
/* Blocks until the step is published. A negative `timeout_s` means no limit. */
upwell_code upwell_wait(const upwell_array* array, int64_t step, double timeout_s);
/* The newest published step, or -1. */
upwell_code upwell_latest(const upwell_array* array, int64_t* step);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif
