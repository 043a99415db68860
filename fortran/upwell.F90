! Upwell's Fortran client.
!
! Dimensions are listed fastest first, and indices start at 1: cell (i, j, t) here is [t-1, j-1, i-1]
! in Python and C. As with `allocate`, a failure stops the program unless `stat` is present.
module upwell
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64
  use upwell_c
  implicit none
  private

  ! The values of `stat`. upwell/result.h explains them.
  integer, parameter, public :: upwell_ok = 0, upwell_invalid_argument = 1, &
    upwell_out_of_range = 2, upwell_not_found = 3, upwell_already_exists = 4, &
    upwell_unavailable = 5, upwell_outcome_unknown = 6, upwell_data_loss = 7, upwell_dropped = 8, &
    upwell_shape_changed = 9, upwell_limit_exceeded = 10, upwell_permission_denied = 11, &
    upwell_timed_out = 12, upwell_cancelled = 13, upwell_io_error = 14, upwell_no_space = 15

  ! Copies of a cluster or an array share one handle. Close only one of them.
  type, public :: upwell_cluster
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: connect, disconnect, create, remove
    procedure :: open => open_array
  end type

  type, public :: upwell_array
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: get_shape, resize, drop, publish, get_latest
    procedure :: wait => wait_for_step
    procedure :: close => close_array
    procedure, private :: set_text, set_number
    generic :: set_attribute => set_text, set_number
    procedure, private :: write_float32, write_float64, write_int8, write_int16, &
      write_int32, write_int64, write_complex64, write_complex128
    generic :: write => write_float32, write_float64, write_int8, write_int16, &
      write_int32, write_int64, write_complex64, write_complex128
    procedure, private :: read_float32, read_float64, read_int8, read_int16, &
      read_int32, read_int64, read_complex64, read_complex128
    generic :: read => read_float32, read_float64, read_int8, read_int16, &
      read_int32, read_int64, read_complex64, read_complex128
  end type

contains

  ! Without `addresses`, uses $UPWELL_CLUSTER. `timeout` is in seconds.
  subroutine connect(cluster, addresses, timeout, stat, errmsg, credentials, priority)
    class(upwell_cluster), intent(out) :: cluster
    character(*), intent(in), optional :: addresses
    real, intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    character(*), intent(in), optional :: credentials, priority
    character(:, kind=c_char), allocatable, target :: c_credentials, c_priority
    type(c_connect_options) :: options
    if (present(timeout)) options%timeout_s = timeout
    if (present(credentials)) then
      c_credentials = to_c(credentials)
      options%credentials = c_loc(c_credentials)
    end if
    if (present(priority)) then
      c_priority = to_c(priority)
      options%priority = c_loc(c_priority)
    end if
    if (present(addresses)) then
      call check(c_connect(to_c(addresses), options, cluster%handle), stat, errmsg)
    else
      call check(c_connect(options=options, cluster=cluster%handle), stat, errmsg)
    end if
  end subroutine

  subroutine disconnect(cluster)
    class(upwell_cluster), intent(inout) :: cluster
    call c_disconnect(cluster%handle)
    cluster%handle = c_null_ptr
  end subroutine

  ! Without `order`, readers are taken to sweep the dimension "time", or else the last.
  subroutine create(cluster, array, name, dtype, shape, chunks, dims, order, partition, &
                    fill_value, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    type(upwell_array), intent(out) :: array
    character(*), intent(in) :: name, dtype
    integer, intent(in) :: shape(:)
    integer, intent(in), optional :: chunks(:)
    character(*), intent(in), optional :: dims(:), order, partition(:)
    class(*), intent(in), optional :: fill_value
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type :: c_text
      character(:, kind=c_char), allocatable :: letters
    end type
    type(c_text), target :: texts(3 + 2*max_rank)
    integer :: used, i
    integer(c_int64_t), target :: c_extents(size(shape)), c_chunks(size(shape))
    type(c_ptr), target :: c_dims(max_rank), c_partition(max_rank + 1)
    integer(int8), allocatable, target :: c_fill(:)
    type(c_spec) :: spec
    logical :: fits

    fits = size(shape) <= max_rank .and. has_size(chunks, size(shape))
    if (present(dims)) fits = fits .and. size(dims) == size(shape)
    if (present(partition)) fits = fits .and. size(partition) <= size(shape)
    if (.not. fits) then
      call refuse("an array has at most 8 dimensions, and chunks and dims need an entry for each", &
                  stat, errmsg)
      return
    end if
    if (present(fill_value)) then
      c_fill = bytes_of(fill_value, dtype)
      if (size(c_fill) == 0) then
        call refuse("the fill value must be of the array's type, "//trim(dtype), stat, errmsg)
        return
      end if
      spec%fill_value = c_loc(c_fill)
    end if
    used = 0
    spec%name = keep(name)
    spec%dtype = keep(dtype)
    spec%rank = size(shape)
    c_extents = reversed(shape)
    spec%shape = c_loc(c_extents)
    if (present(chunks)) then
      c_chunks = reversed(chunks)
      spec%chunks = c_loc(c_chunks)
    end if
    if (present(dims)) then
      do i = 1, size(dims)
        c_dims(i) = keep(dims(size(dims) + 1 - i))
      end do
      spec%dims = c_loc(c_dims)
    end if
    if (present(order)) spec%order = keep(order)
    if (present(partition)) then
      c_partition = c_null_ptr
      do i = 1, size(partition)
        c_partition(i) = keep(partition(size(partition) + 1 - i))
      end do
      spec%partition = c_loc(c_partition)
    end if
    call check(c_create(cluster%handle, spec, array%handle), stat, errmsg)

  contains

    type(c_ptr) function keep(text)
      character(*), intent(in) :: text
      used = used + 1
      texts(used)%letters = to_c(text)
      keep = c_loc(texts(used)%letters)
    end function

  end subroutine

  subroutine open_array(cluster, array, name, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    type(upwell_array), intent(out) :: array
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_open(cluster%handle, to_c(name), array%handle), stat, errmsg)
  end subroutine

  subroutine remove(cluster, name, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_remove(cluster%handle, to_c(name)), stat, errmsg)
  end subroutine

  subroutine close_array(array)
    class(upwell_array), intent(inout) :: array
    call c_close(array%handle)
    array%handle = c_null_ptr
  end subroutine

  subroutine get_shape(array, shape, stat, errmsg)
    class(upwell_array), intent(in) :: array
    integer(int64), allocatable, intent(out) :: shape(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(c_int64_t) :: extents(max_rank)
    extents = 0
    call check(c_shape(array%handle, extents), stat, errmsg)
    shape = extents(c_rank(array%handle):1:-1)
  end subroutine

  ! Shapes only grow. An extent of -1 stays as it is.
  subroutine resize(array, shape, stat, errmsg)
    class(upwell_array), intent(in) :: array
    integer, intent(in) :: shape(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    if (size(shape) /= c_rank(array%handle)) then
      call refuse("the shape needs an extent for each dimension of an open array", stat, errmsg)
    else
      call check(c_resize(array%handle, reversed(shape)), stat, errmsg)
    end if
  end subroutine

  ! Frees the steps `first` to `last`. The others keep their indices.
  subroutine drop(array, first, last, stat, errmsg)
    class(upwell_array), intent(in) :: array
    integer, intent(in) :: first, last
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_drop(array%handle, first - 1_c_int64_t, int(last, c_int64_t)), stat, errmsg)
  end subroutine

  subroutine set_text(array, name, text, stat, errmsg)
    class(upwell_array), intent(in) :: array
    character(*), intent(in) :: name, text
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_set_text(array%handle, to_c(name), to_c(text)), stat, errmsg)
  end subroutine

  subroutine set_number(array, name, number, stat, errmsg)
    class(upwell_array), intent(in) :: array
    character(*), intent(in) :: name
    real(real64), intent(in) :: number
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_set_number(array%handle, to_c(name), number), stat, errmsg)
  end subroutine

  subroutine publish(array, step, stat, errmsg)
    class(upwell_array), intent(in) :: array
    integer, intent(in) :: step
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_publish(array%handle, step - 1_c_int64_t), stat, errmsg)
  end subroutine

  subroutine wait_for_step(array, step, timeout, stat, errmsg)
    class(upwell_array), intent(in) :: array
    integer, intent(in) :: step
    real, intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    real(c_double) :: seconds
    seconds = -1
    if (present(timeout)) seconds = timeout
    call check(c_wait(array%handle, step - 1_c_int64_t, seconds), stat, errmsg)
  end subroutine

  ! The newest published step, or 0.
  subroutine get_latest(array, step, stat, errmsg)
    class(upwell_array), intent(in) :: array
    integer(int64), intent(out) :: step
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(c_int64_t) :: from_zero(1)
    from_zero = -1
    call check(c_latest(array%handle, from_zero), stat, errmsg)
    step = from_zero(1) + 1
  end subroutine

#define CELL_TYPE real(real32)
#define DTYPE "float32"
#define WRITE_CELLS write_float32
#define READ_CELLS read_float32
#include "transfer.inc"

#define CELL_TYPE real(real64)
#define DTYPE "float64"
#define WRITE_CELLS write_float64
#define READ_CELLS read_float64
#include "transfer.inc"

#define CELL_TYPE integer(int8)
#define DTYPE "int8"
#define WRITE_CELLS write_int8
#define READ_CELLS read_int8
#include "transfer.inc"

#define CELL_TYPE integer(int16)
#define DTYPE "int16"
#define WRITE_CELLS write_int16
#define READ_CELLS read_int16
#include "transfer.inc"

#define CELL_TYPE integer(int32)
#define DTYPE "int32"
#define WRITE_CELLS write_int32
#define READ_CELLS read_int32
#include "transfer.inc"

#define CELL_TYPE integer(int64)
#define DTYPE "int64"
#define WRITE_CELLS write_int64
#define READ_CELLS read_int64
#include "transfer.inc"

#define CELL_TYPE complex(real32)
#define DTYPE "complex64"
#define WRITE_CELLS write_complex64
#define READ_CELLS read_complex64
#include "transfer.inc"

#define CELL_TYPE complex(real64)
#define DTYPE "complex128"
#define WRITE_CELLS write_complex128
#define READ_CELLS read_complex128
#include "transfer.inc"

  ! Without `count`, the box has the shape of the values, and one cell along any further dimensions.
  ! `cells` is their address, in array element order and with no gaps.
  subroutine move_cells(c_call, array, dtype, cells, extents, cell_bits, start, count, stride, &
                        code, stat, errmsg)
    procedure(c_transfer) :: c_call
    class(upwell_array), intent(in) :: array
    character(*), intent(in) :: dtype
    type(c_ptr), intent(in) :: cells
    integer(int64), intent(in) :: extents(:)
    integer, intent(in) :: cell_bits, start(:)
    integer, intent(in), optional :: count(:), stride(:)
    integer, intent(out) :: code
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_box) :: box
    integer(c_size_t) :: bytes
    integer :: n

    n = size(start)
    code = upwell_invalid_argument
    if (n > max_rank .or. .not. (has_size(count, n) .and. has_size(stride, n)) .or. &
        (size(extents) > n .and. .not. present(count))) then
      call refuse("start, count and stride need one entry for each dimension of the array", &
                  stat, errmsg)
      return
    end if
    box%rank = n
    box%start(:n) = reversed(start) - 1
    if (present(stride)) box%stride(:n) = reversed(stride)
    if (present(count)) then
      box%count(:n) = reversed(count)
    else
      box%count(:n) = 1
      box%count(n:n + 1 - size(extents):-1) = max(extents, 0_int64)  ! gfortran has -1 for (2:0).
    end if
    bytes = product(max(extents, 0_int64))*(cell_bits/8)
    code = c_call(array%handle, box, to_c(dtype), cells, bytes)
    call check(code, stat, errmsg)
  end subroutine

  ! Null without cells.
  type(c_ptr) function address_of(values)
    type(*), target :: values(..)
    address_of = c_null_ptr
    if (size(values, kind=int64) > 0) address_of = c_loc(values)
  end function

  logical function has_gaps(values)
    type(*) :: values(..)
    has_gaps = size(values, kind=int64) > 1
    if (has_gaps) has_gaps = .not. is_contiguous(values)
  end function

  ! Empty unless `cell` is of that type.
  function bytes_of(cell, dtype) result(bytes)
    class(*), intent(in) :: cell
    character(*), intent(in) :: dtype
    integer(int8), allocatable :: bytes(:)
    allocate (bytes(0))
    select type (cell)
    type is (real(real32))
      if (dtype == "float32") bytes = transfer(cell, bytes)
    type is (real(real64))
      if (dtype == "float64") bytes = transfer(cell, bytes)
    type is (integer(int8))
      if (dtype == "int8") bytes = transfer(cell, bytes)
    type is (integer(int16))
      if (dtype == "int16") bytes = transfer(cell, bytes)
    type is (integer(int32))
      if (dtype == "int32") bytes = transfer(cell, bytes)
    type is (integer(int64))
      if (dtype == "int64") bytes = transfer(cell, bytes)
    type is (complex(real32))
      if (dtype == "complex64") bytes = transfer(cell, bytes)
    type is (complex(real64))
      if (dtype == "complex128") bytes = transfer(cell, bytes)
    end select
  end function

  pure function reversed(numbers)
    integer, intent(in) :: numbers(:)
    integer(c_int64_t) :: reversed(size(numbers))
    reversed = numbers(size(numbers):1:-1)
  end function

  pure logical function has_size(numbers, wanted)
    integer, intent(in), optional :: numbers(:)
    integer, intent(in) :: wanted
    has_size = .true.
    if (present(numbers)) has_size = size(numbers) == wanted
  end function

  subroutine check(code, stat, errmsg)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    if (present(stat)) stat = code
    if (code == upwell_ok) return
    if (code == upwell_out_of_range .or. code == upwell_dropped) then
      call fail(code, from_c(c_error())//" (indices as in C: reversed, and from 0)", stat, errmsg)
    else
      call fail(code, from_c(c_error()), stat, errmsg)
    end if
  end subroutine

  subroutine refuse(message, stat, errmsg)
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call fail(upwell_invalid_argument, message, stat, errmsg)
  end subroutine

  subroutine fail(code, message, stat, errmsg)
    integer, intent(in) :: code
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    if (.not. present(stat)) error stop "upwell: "//message
    stat = code
    if (present(errmsg)) errmsg = message
  end subroutine

end module
