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
  public :: upwell_new_key, upwell_key_bytes

  ! The values of `stat`. upwell/result.h explains them.
  integer, parameter, public :: upwell_ok = 0, upwell_invalid_argument = 1, &
    upwell_out_of_range = 2, upwell_not_found = 3, upwell_already_exists = 4, &
    upwell_unavailable = 5, upwell_outcome_unknown = 6, upwell_data_loss = 7, upwell_dropped = 8, &
    upwell_shape_changed = 9, upwell_limit_exceeded = 10, upwell_permission_denied = 11, &
    upwell_timed_out = 12, upwell_cancelled = 13, upwell_io_error = 14, upwell_no_space = 15, &
    upwell_quota_exceeded = 21

  ! Copies of any of these share one handle. Close only one of them.
  type, public :: upwell_cluster
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: connect, disconnect, create, create_group, remove, begin, get_usage
    procedure :: rename => rename_item
    procedure :: wait => wait_for_name
    procedure, private :: open_array, open_group
    generic :: open => open_array, open_group
  end type

  ! What arrays and groups have in common.
  type, abstract :: upwell_item
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: drop, publish, unpublish, retain, finish, get_latest, get_attribute_length
    procedure :: wait => wait_for_step
    procedure :: close => close_item
    procedure, private :: set_value, set_float32, set_float64, set_int8, set_int16, &
      set_int32, set_int64, set_complex64, set_complex128
    generic :: set_attribute => set_value, set_float32, set_float64, set_int8, set_int16, &
      set_int32, set_int64, set_complex64, set_complex128
    procedure, private :: get_value, get_float32, get_float64, get_int8, get_int16, &
      get_int32, get_int64, get_complex64, get_complex128
    generic :: get_attribute => get_value, get_float32, get_float64, get_int8, get_int16, &
      get_int32, get_int64, get_complex64, get_complex128
  end type

  type, public, extends(upwell_item) :: upwell_group
  contains
    procedure :: get_length, set_steps, set_members, set_cycles, retain_cycles
  end type

  type, public :: upwell_transaction
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: append, prepare, commit, share, busy
    procedure :: start => start_commit
    procedure :: wait => wait_for_commit
    procedure :: resize => add_resize
    procedure :: publish => add_publish
    procedure :: close => close_transaction
    procedure, private :: add_float32, add_float64, add_int8, add_int16, &
      add_int32, add_int64, add_complex64, add_complex128
    generic :: write => add_float32, add_float64, add_int8, add_int16, &
      add_int32, add_int64, add_complex64, add_complex128
  end type

  type, public, extends(upwell_item) :: upwell_array
    ! Only in the copy through which a transaction writes.
    logical, private :: collects = .false.
    type(c_ptr), private :: transaction = c_null_ptr
  contains
    procedure :: get_shape, resize, reduce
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
  subroutine connect(cluster, addresses, timeout, stat, errmsg, credentials, priority, read_ahead)
    class(upwell_cluster), intent(out) :: cluster
    character(*), intent(in), optional :: addresses
    real, intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    character(*), intent(in), optional :: credentials, priority, read_ahead
    character(:, kind=c_char), allocatable, target :: c_credentials, c_priority, c_read_ahead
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
    if (present(read_ahead)) then
      c_read_ahead = to_c(read_ahead)
      options%read_ahead = c_loc(c_read_ahead)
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
                    fill_value, stat, errmsg, keep_bits)
    class(upwell_cluster), intent(in) :: cluster
    type(upwell_array), intent(out) :: array
    character(*), intent(in) :: name, dtype
    integer, intent(in) :: shape(:)
    integer, intent(in), optional :: chunks(:), keep_bits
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
      c_fill = bytes_of(fill_value)
      if (dtype_of(fill_value) /= dtype) then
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
    if (present(keep_bits)) then
      call check(c_create_rounded(cluster%handle, spec, keep_bits, array%handle), stat, errmsg)
    else
      call check(c_create(cluster%handle, spec, array%handle), stat, errmsg)
    end if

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

  ! The room that a name holds, as its quota counts it, and that quota, or -1 if it has none.
  subroutine get_usage(cluster, name, charged_bytes, quota_bytes, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    character(*), intent(in) :: name
    integer(int64), intent(out) :: charged_bytes, quota_bytes
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_usage(cluster%handle, to_c(name), charged_bytes, quota_bytes), stat, errmsg)
  end subroutine

  subroutine rename_item(cluster, from, to, stat, errmsg, replace)
    class(upwell_cluster), intent(in) :: cluster
    character(*), intent(in) :: from, to
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical, intent(in), optional :: replace
    logical :: replaces
    replaces = .false.
    if (present(replace)) replaces = replace
    if (replaces) then
      call check(c_replace(cluster%handle, to_c(from), to_c(to)), stat, errmsg)
    else
      call check(c_rename(cluster%handle, to_c(from), to_c(to)), stat, errmsg)
    end if
  end subroutine

  ! Until an array or a group has the name.
  subroutine wait_for_name(cluster, name, timeout, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    character(*), intent(in) :: name
    real, intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_wait_for_name(cluster%handle, to_c(name), seconds_of(timeout)), stat, errmsg)
  end subroutine

  subroutine create_group(cluster, group, name, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    type(upwell_group), intent(out) :: group
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_group_create(cluster%handle, to_c(name), group%handle), stat, errmsg)
  end subroutine

  subroutine open_group(cluster, group, name, stat, errmsg)
    class(upwell_cluster), intent(in) :: cluster
    type(upwell_group), intent(out) :: group
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call check(c_group_open(cluster%handle, to_c(name), group%handle), stat, errmsg)
  end subroutine

  subroutine close_item(item)
    class(upwell_item), intent(inout) :: item
    if (is_group(item)) then
      call c_group_close(item%handle)
    else
      call c_close(item%handle)
    end if
    item%handle = c_null_ptr
  end subroutine

  logical function is_group(item)
    class(upwell_item), intent(in) :: item
    is_group = extends_type_of(item, upwell_group())
  end function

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

#include "attributes.inc"
#include "reduce.inc"
#include "steps.inc"
#include "declarations.inc"
#include "transactions.inc"

#define CELL_TYPE real(real32)
#define DTYPE "float32"
#define WRITE_CELLS write_float32
#define READ_CELLS read_float32
#define ADD_CELLS add_float32
#define SET_LIST set_float32
#define GET_LIST get_float32
#include "transfer.inc"

#define CELL_TYPE real(real64)
#define DTYPE "float64"
#define WRITE_CELLS write_float64
#define READ_CELLS read_float64
#define ADD_CELLS add_float64
#define SET_LIST set_float64
#define GET_LIST get_float64
#include "transfer.inc"

#define CELL_TYPE integer(int8)
#define DTYPE "int8"
#define WRITE_CELLS write_int8
#define READ_CELLS read_int8
#define ADD_CELLS add_int8
#define SET_LIST set_int8
#define GET_LIST get_int8
#include "transfer.inc"

#define CELL_TYPE integer(int16)
#define DTYPE "int16"
#define WRITE_CELLS write_int16
#define READ_CELLS read_int16
#define ADD_CELLS add_int16
#define SET_LIST set_int16
#define GET_LIST get_int16
#include "transfer.inc"

#define CELL_TYPE integer(int32)
#define DTYPE "int32"
#define WRITE_CELLS write_int32
#define READ_CELLS read_int32
#define ADD_CELLS add_int32
#define SET_LIST set_int32
#define GET_LIST get_int32
#include "transfer.inc"

#define CELL_TYPE integer(int64)
#define DTYPE "int64"
#define WRITE_CELLS write_int64
#define READ_CELLS read_int64
#define ADD_CELLS add_int64
#define SET_LIST set_int64
#define GET_LIST get_int64
#include "transfer.inc"

#define CELL_TYPE complex(real32)
#define DTYPE "complex64"
#define WRITE_CELLS write_complex64
#define READ_CELLS read_complex64
#define ADD_CELLS add_complex64
#define SET_LIST set_complex64
#define GET_LIST get_complex64
#include "transfer.inc"

#define CELL_TYPE complex(real64)
#define DTYPE "complex128"
#define WRITE_CELLS write_complex128
#define READ_CELLS read_complex128
#define ADD_CELLS add_complex128
#define SET_LIST set_complex128
#define GET_LIST get_complex128
#include "transfer.inc"

  ! Without `count`, the box has the shape of the values, and one cell along any further dimensions.
  ! `cells` is their address, in array element order and with no gaps.
  subroutine move_cells(writes, array, dtype, cells, extents, cell_bits, dense, start, count, &
                        stride, code, stat, errmsg)
    logical, intent(in) :: writes, dense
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
    integer(int64) :: cell_count
    real(real64), pointer, contiguous :: wide(:)
    real(real32), allocatable, target :: narrow(:)
    integer :: n

    n = size(start)
    code = upwell_invalid_argument
    if (n > max_rank .or. .not. (has_size(count, n) .and. has_size(stride, n)) .or. &
        (size(extents) > n .and. .not. present(count))) then
      if (array%collects) call spoil(array%transaction)
      call refuse("start, count and stride need one entry for each dimension of the array", &
                  stat, errmsg)
      return
    end if
    if (dense .and. may_be_assumed_size(extents, count)) then
      if (array%collects) call spoil(array%transaction)
      call refuse("these values have no known size: pass a section of an assumed-size array, "// &
                  "and write an empty section as (1:0)", stat, errmsg)
      return
    end if
    box%rank = n
    box%start(:n) = reversed(start) - 1
    if (present(stride)) box%stride(:n) = reversed(stride)
    if (present(count)) then
      box%count(:n) = reversed(count)
    else
      box%count(:n) = 1
      box%count(n:n + 1 - size(extents):-1) = max(extents, 0_int64)  ! gfortran has -2 for (3:0).
    end if
    cell_count = product(max(extents, 0_int64))
    if (from_c(c_dtype(array%handle)) /= "float32" .or. dtype /= "float64") then
      code = moved(dtype, cells, cell_bits)
    else if (cell_count == 0) then
      code = moved("float32", cells, 32)
    else
      call c_f_pointer(cells, wide, [cell_count])
      allocate (narrow(cell_count))
      if (writes) then
        if (any(overflows_float32(wide))) then
          if (array%collects) call spoil(array%transaction)
          call refuse("a value is too large for the array's type, float32", stat, errmsg)
          return
        end if
        narrow(:) = real(wide, real32)
      end if
      code = moved("float32", c_loc(narrow), 32)
      if (code == upwell_ok .and. .not. writes) wide(:) = narrow
    end if
    call check(code, stat, errmsg)

  contains

    integer function moved(of_type, address, bits)
      character(*), intent(in) :: of_type
      type(c_ptr), intent(in) :: address
      integer, intent(in) :: bits
      integer(c_size_t) :: bytes
      bytes = cell_count*(bits/8)
      if (array%collects) then
        moved = c_add_write(array%transaction, array%handle, box, to_c(of_type), address, bytes)
      else if (writes) then
        moved = c_write(array%handle, box, to_c(of_type), address, bytes)
      else
        moved = c_read(array%handle, box, to_c(of_type), address, bytes)
      end if
    end function

  end subroutine

  ! Such an array ends with the extent -1. So does the section (2:0) in gfortran, and only gaps
  ! between its columns can tell it from one.
  pure logical function may_be_assumed_size(extents, count)
    integer(int64), intent(in) :: extents(:)
    integer, intent(in), optional :: count(:)
    integer :: last
    last = size(extents)
    may_be_assumed_size = last > 0
    if (last > 0) may_be_assumed_size = extents(last) == -1 .and. all(extents(:last - 1) > 0)
    if (present(count)) may_be_assumed_size = may_be_assumed_size .and. all(count /= 0)
  end function

  ! Compares bits, because comparing a NaN stops a model that traps invalid operations.
  elemental logical function overflows_float32(number)
    real(real64), intent(in) :: number
    ! Halfway from the largest real32 to 2**128, and infinity.
    integer(int64), parameter :: least = int(z"47EFFFFFF0000000", int64), &
                                 infinite = int(z"7FF0000000000000", int64)
    integer(int64) :: magnitude
    magnitude = ibclr(transfer(number, magnitude), 63)
    overflows_float32 = magnitude >= least .and. magnitude < infinite
  end function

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
