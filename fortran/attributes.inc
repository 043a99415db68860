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

! Its count of numbers, or of bytes if it is text.
subroutine get_attribute_length(item, name, length, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  integer, intent(out) :: length
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer(c_size_t) :: count
  count = 0
  call check(fetched(item, name, "", c_null_ptr, count), stat, errmsg)
  length = int(count)
end subroutine

! Text is padded with blanks. A call that fails leaves `value` as it was.
subroutine get_value(item, name, value, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  class(*), intent(inout) :: value
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  character(kind=c_char), allocatable, target :: letters(:)
  integer(int8), allocatable, target :: bytes(:, :)
  integer(c_size_t) :: count
  integer(c_int) :: code
  select type (value)
  type is (character(*))
    count = len(value)
    allocate (letters(count + 1), source=" ")
    code = fetched(item, name, "text", c_loc(letters), count)
    if (code == upwell_ok) value = transfer(letters, value)
    call check(code, stat, errmsg)
  class default
    call get_numbers(item, name, value, 1, bytes, stat, errmsg)
    if (allocated(bytes)) call assign_bytes(value, bytes(:, 1))
  end select
end subroutine

subroutine get_values(item, name, values, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  class(*), intent(inout) :: values(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer(int8), allocatable, target :: bytes(:, :)
  integer :: i
  if (size(values) == 0) then
    call refuse("an attribute needs room for at least one value", stat, errmsg)
    return
  end if
  call get_numbers(item, name, values(1), size(values), bytes, stat, errmsg)
  if (.not. allocated(bytes)) return
  do i = 1, size(values)
    call assign_bytes(values(i), bytes(:, i))
  end do
end subroutine

! `bytes` gets a column for each number, and is left unallocated if the call fails.
subroutine get_numbers(item, name, mold, wanted, bytes, stat, errmsg)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name
  class(*), intent(in) :: mold
  integer, intent(in) :: wanted
  integer(int8), allocatable, intent(out) :: bytes(:, :)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer(int8), target :: room(8*wanted)
  integer(c_size_t) :: count
  integer(c_int) :: code
  count = wanted
  code = fetched(item, name, dtype_of(mold), c_loc(room), count)
  if (code == upwell_ok .and. count /= wanted) then
    call refuse("the attribute '"//trim(name)//"' has fewer values; see get_attribute_length", &
                stat, errmsg)
    return
  end if
  call check(code, stat, errmsg)
  if (code == upwell_ok) bytes = reshape(room, [size(bytes_of(mold)), wanted])
end subroutine

integer(c_int) function fetched(item, name, dtype, address, count)
  class(upwell_item), intent(in) :: item
  character(*), intent(in) :: name, dtype
  type(c_ptr), intent(in) :: address
  integer(c_size_t), intent(inout) :: count
  procedure(c_getter), pointer :: c_call
  c_call => c_get_attribute
  if (is_group(item)) c_call => c_group_get_attribute
  fetched = c_call(item%handle, to_c(name), to_c(dtype), address, count)
end function

subroutine assign_bytes(cell, bytes)
  class(*), intent(inout) :: cell
  integer(int8), intent(in) :: bytes(:)
  select type (cell)
  type is (real(real32)); cell = transfer(bytes, cell)
  type is (real(real64)); cell = transfer(bytes, cell)
  type is (integer(int8)); cell = transfer(bytes, cell)
  type is (integer(int16)); cell = transfer(bytes, cell)
  type is (integer(int32)); cell = transfer(bytes, cell)
  type is (integer(int64)); cell = transfer(bytes, cell)
  end select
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
