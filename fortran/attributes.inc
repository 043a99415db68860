! Attributes of arrays and groups. A value is text, a number, or a list of numbers of one kind.

subroutine set_value(item, name, value, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  class(*), intent(in) :: value
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  procedure(c_text_setter), pointer :: c_call
  select type (value)
  type is (character(*))
    c_call => c_set_text
    if (is_group(item)) c_call => c_group_set_text
    call check(c_call(item%handle, to_c(name), to_c(value)), stat, errmsg)
  class default
    call set_numbers(item, name, dtype_of(value), bytes_of(value), 1, stat, errmsg)
  end select
end subroutine

subroutine set_values(item, name, values, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  class(*), intent(in) :: values(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer(int8), allocatable :: bytes(:, :)
  integer :: i
  if (size(values) == 0) then
    call refuse("an attribute needs at least one value", stat, errmsg)
    return
  end if
  allocate (bytes(size(bytes_of(values(1))), size(values)))
  do i = 1, size(values)
    bytes(:, i) = bytes_of(values(i))
  end do
  call set_numbers(item, name, dtype_of(values(1)), bytes, size(values), stat, errmsg)
end subroutine

subroutine set_numbers(item, name, dtype, bytes, count, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name, dtype
  integer(int8), intent(in) :: bytes(*)
  integer, intent(in) :: count
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  procedure(c_number_setter), pointer :: c_call
  c_call => c_set_numbers
  if (is_group(item)) c_call => c_group_set_numbers
  call check(c_call(item%handle, to_c(name), to_c(dtype), bytes, int(count, c_size_t)), &
             stat, errmsg)
end subroutine

function dtype_of(cell) result(dtype)
  class(*), intent(in) :: cell
  character(16) :: dtype
  select type (cell)
  type is (real(real32)); dtype = "float32"
  type is (real(real64)); dtype = "float64"
  type is (integer(int8)); dtype = "int8"
  type is (integer(int16)); dtype = "int16"
  type is (integer(int32)); dtype = "int32"
  type is (integer(int64)); dtype = "int64"
  type is (complex(real32)); dtype = "complex64"
  type is (complex(real64)); dtype = "complex128"
  class default; dtype = "this type"
  end select
end function

! Empty unless `cell` is a number.
function bytes_of(cell) result(bytes)
  class(*), intent(in) :: cell
  integer(int8), allocatable :: bytes(:)
  allocate (bytes(0))
  select type (cell)
  type is (real(real32)); bytes = transfer(cell, bytes)
  type is (real(real64)); bytes = transfer(cell, bytes)
  type is (integer(int8)); bytes = transfer(cell, bytes)
  type is (integer(int16)); bytes = transfer(cell, bytes)
  type is (integer(int32)); bytes = transfer(cell, bytes)
  type is (integer(int64)); bytes = transfer(cell, bytes)
  type is (complex(real32)); bytes = transfer(cell, bytes)
  type is (complex(real64)); bytes = transfer(cell, bytes)
  end select
end function
