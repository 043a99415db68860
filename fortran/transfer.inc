! The calls for one cell type. The includer defines the names that end this file.
!
! `values` is not declared `contiguous`, because gfortran then takes some sections, such as those
! named by `associate`, for contiguous without packing them. They are packed here instead.

subroutine WRITE_CELLS(array, values, start, count, stride, stat, errmsg)
  class(upwell_array), intent(in) :: array
  CELL_TYPE, intent(in), target :: values(..)
  integer, intent(in) :: start(:)
  integer, intent(in), optional :: count(:), stride(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  CELL_TYPE, allocatable, target :: packed(:)
  type(c_ptr) :: cells
  integer :: code
  cells = address_of(values)
  if (has_gaps(values)) then
#define EACH_RANK(n) rank (n); packed = reshape(values, [size(values, kind=int64)])
#include "ranks.inc"
    cells = c_loc(packed)
  end if
  call move_cells(.true., array, DTYPE, cells, shape(values, int64), storage_size(values), &
                  is_contiguous(values), start, count, stride, code, stat, errmsg)
end subroutine

subroutine ADD_CELLS(transaction, array, values, start, count, stride, stat, errmsg)
  class(upwell_transaction), intent(in) :: transaction
  type(upwell_array), intent(in) :: array
  CELL_TYPE, intent(in), target :: values(..)
  integer, intent(in) :: start(:)
  integer, intent(in), optional :: count(:), stride(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  type(upwell_array) :: collecting
  collecting = upwell_array(array%handle, .true., transaction%handle)
  call WRITE_CELLS(collecting, values, start, count, stride, stat, errmsg)
end subroutine

subroutine READ_CELLS(array, values, start, count, stride, stat, errmsg)
  class(upwell_array), intent(in) :: array
  CELL_TYPE, intent(inout), target :: values(..)
  integer, intent(in) :: start(:)
  integer, intent(in), optional :: count(:), stride(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  CELL_TYPE, allocatable, target :: packed(:)
  type(c_ptr) :: cells
  integer :: code
  cells = address_of(values)
  if (has_gaps(values)) then
    allocate (packed(size(values, kind=int64)))
    cells = c_loc(packed)
  end if
  call move_cells(.false., array, DTYPE, cells, shape(values, int64), storage_size(values), &
                  is_contiguous(values), start, count, stride, code, stat, errmsg)
  if (code == upwell_ok .and. allocated(packed)) then
#define EACH_RANK(n) rank (n); values = reshape(packed, shape(values, int64))
#include "ranks.inc"
  end if
end subroutine

! gfortran gives a `class(*)` list the wrong memory if it is a component, as in `table%code`. So an
! attribute's list comes in by its type, and goes on as a copy.
subroutine SET_LIST(item, name, values, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  CELL_TYPE, intent(in) :: values(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  CELL_TYPE, allocatable :: packed(:)
  allocate (packed(size(values)))
  packed(:) = values
  call set_values(item, name, packed, stat, errmsg)
end subroutine

subroutine GET_LIST(item, name, values, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  CELL_TYPE, intent(inout) :: values(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  CELL_TYPE, allocatable :: packed(:)
  allocate (packed(size(values)))
  packed(:) = values
  call get_values(item, name, packed, stat, errmsg)
  values = packed
end subroutine

#undef CELL_TYPE
#undef DTYPE
#undef WRITE_CELLS
#undef READ_CELLS
#undef ADD_CELLS
#undef SET_LIST
#undef GET_LIST
