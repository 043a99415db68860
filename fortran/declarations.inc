! What a group's calls cover. The edits of the same names in upwell/transaction.h have the rules.

subroutine set_steps(group, dim, stat, errmsg, every_s)
  class(upwell_group), intent(in) :: group
  character(*), intent(in) :: dim
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer, intent(in), optional :: every_s
  if (present(every_s)) then
    call check(c_set_interval(group%handle, to_c(dim), real(every_s, c_double)), stat, errmsg)
  else
    call check(c_set_steps(group%handle, to_c(dim)), stat, errmsg)
  end if
end subroutine

subroutine set_members(group, patterns, stat, errmsg)
  class(upwell_group), intent(in) :: group
  character(*), intent(in) :: patterns(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  call check(c_set_members(group%handle, lines_to_c(patterns)), stat, errmsg)
end subroutine

subroutine set_cycles(group, format, steps, members, count, stat, errmsg)
  class(upwell_group), intent(in) :: group
  character(*), intent(in) :: format
  integer, intent(in), optional :: steps, count
  character(*), intent(in), optional :: members(:)
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  integer(c_int64_t) :: c_steps, c_count
  c_steps = 0
  c_count = 0
  if (present(steps)) c_steps = steps
  if (present(count)) c_count = count
  call check(c_set_cycles(group%handle, to_c(format), c_steps, lines_to_c(members), c_count), &
             stat, errmsg)
end subroutine

! Deletes the cycles that are older than so many finished ones, from now on. 0 keeps all.
subroutine retain_cycles(group, cycles, stat, errmsg)
  class(upwell_group), intent(in) :: group
  integer, intent(in) :: cycles
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  call check(c_retain_cycles(group%handle, int(cycles, c_int64_t)), stat, errmsg)
end subroutine

! Says that this cycle is whole.
subroutine finish(item, stat, errmsg)
  class(upwell_item), intent(in) :: item
  integer, intent(out), optional :: stat
  character(*), intent(inout), optional :: errmsg
  if (is_group(item)) then
    call check(c_group_finish(item%handle), stat, errmsg)
  else
    call check(c_array_finish(item%handle), stat, errmsg)
  end if
end subroutine

function lines_to_c(lines) result(text)
  character(*), intent(in), optional :: lines(:)
  character(:, kind=c_char), allocatable :: text
  integer :: i
  text = ""
  if (present(lines)) then
    do i = 1, size(lines)
      text = text//trim(lines(i))//c_new_line
    end do
  end if
  text = text//c_null_char
end function
