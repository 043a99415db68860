! The interfaces of upwell/upwell_c.h. Programs use the module `upwell` instead.
module upwell_c
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: upwell_key_bytes = 16

  integer, parameter :: max_rank = 8

  type, bind(c) :: c_spec
    type(c_ptr) :: name = c_null_ptr, dtype = c_null_ptr
    integer(c_int) :: rank = 0
    type(c_ptr) :: shape = c_null_ptr, chunks = c_null_ptr, dims = c_null_ptr, order = c_null_ptr
    type(c_ptr) :: partition = c_null_ptr, fill_value = c_null_ptr
  end type

  type, bind(c) :: c_connect_options
    real(c_double) :: timeout_s = 0
    type(c_ptr) :: credentials = c_null_ptr, priority = c_null_ptr, read_ahead = c_null_ptr
  end type

  type, bind(c) :: c_box
    integer(c_int) :: rank = 0
    integer(c_int64_t) :: start(max_rank) = 0, count(max_rank) = 0, stride(max_rank) = 0
  end type

  abstract interface
    integer(c_int) function c_transfer(array, box, dtype, cells, bytes) bind(c)
      import
      type(c_ptr), value :: array, cells
      type(c_box), intent(in) :: box
      character(kind=c_char), intent(in) :: dtype(*)
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_numbers(array, numbers) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t) :: numbers(*)
    end function

    integer(c_int) function c_opener(cluster, name, item) bind(c)
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(out) :: item
    end function

    integer(c_int) function c_committer(transaction) bind(c)
      import
      type(c_ptr), value :: transaction
    end function

    integer(c_int) function c_declarer(group, text) bind(c)
      import
      type(c_ptr), value :: group
      character(kind=c_char), intent(in) :: text(*)
    end function

    integer(c_int) function c_timer(group, text, seconds) bind(c)
      import
      type(c_ptr), value :: group
      character(kind=c_char), intent(in) :: text(*)
      real(c_double), value :: seconds
    end function

    integer(c_int) function c_step_edit(item, number) bind(c)
      import
      type(c_ptr), value :: item
      integer(c_int64_t), value :: number
    end function

    integer(c_int) function c_retainer(item, dim, steps) bind(c)
      import
      type(c_ptr), value :: item
      character(kind=c_char), intent(in) :: dim(*)
      integer(c_int64_t), value :: steps
    end function

    integer(c_int) function c_dropper(item, dim, start, stop) bind(c)
      import
      type(c_ptr), value :: item
      character(kind=c_char), intent(in) :: dim(*)
      integer(c_int64_t), value :: start, stop
    end function

    integer(c_int) function c_waiter(item, step, timeout_s) bind(c)
      import
      type(c_ptr), value :: item
      integer(c_int64_t), value :: step
      real(c_double), value :: timeout_s
    end function

    integer(c_int) function c_text_setter(item, attribute, text) bind(c)
      import
      type(c_ptr), value :: item
      character(kind=c_char), intent(in) :: attribute(*), text(*)
    end function

    integer(c_int) function c_number_setter(item, attribute, dtype, values, count) bind(c)
      import
      type(c_ptr), value :: item
      character(kind=c_char), intent(in) :: attribute(*), dtype(*)
      integer(c_int8_t), intent(in) :: values(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_getter(item, attribute, dtype, values, count) bind(c)
      import
      type(c_ptr), value :: item, values
      character(kind=c_char), intent(in) :: attribute(*), dtype(*)
      integer(c_size_t), intent(inout) :: count
    end function

    subroutine c_free(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end subroutine
  end interface

  procedure(c_transfer), bind(c, name="upwell_write") :: c_write
  procedure(c_transfer), bind(c, name="upwell_read") :: c_read
  procedure(c_numbers), bind(c, name="upwell_shape") :: c_shape
  procedure(c_numbers), bind(c, name="upwell_resize") :: c_resize
  procedure(c_numbers), bind(c, name="upwell_latest") :: c_latest
  procedure(c_free), bind(c, name="upwell_disconnect") :: c_disconnect
  procedure(c_free), bind(c, name="upwell_close") :: c_close
  procedure(c_free), bind(c, name="upwell_group_close") :: c_group_close
  procedure(c_free), bind(c, name="upwell_transaction_close") :: c_transaction_close
  procedure(c_opener), bind(c, name="upwell_open") :: c_open
  procedure(c_opener), bind(c, name="upwell_group_open") :: c_group_open
  procedure(c_opener), bind(c, name="upwell_group_create") :: c_group_create
  procedure(c_numbers), bind(c, name="upwell_group_latest") :: c_group_latest
  procedure(c_numbers), bind(c, name="upwell_group_length") :: c_group_length
  procedure(c_step_edit), bind(c, name="upwell_publish") :: c_publish
  procedure(c_step_edit), bind(c, name="upwell_group_publish") :: c_group_publish
  procedure(c_step_edit), bind(c, name="upwell_unpublish") :: c_unpublish
  procedure(c_step_edit), bind(c, name="upwell_group_unpublish") :: c_group_unpublish
  procedure(c_step_edit), bind(c, name="upwell_unpublish_keeping") :: c_keep
  procedure(c_step_edit), bind(c, name="upwell_group_unpublish_keeping") :: c_group_keep
  procedure(c_declarer), bind(c, name="upwell_group_set_steps") :: c_set_steps
  procedure(c_timer), bind(c, name="upwell_group_set_interval") :: c_set_interval
  procedure(c_declarer), bind(c, name="upwell_group_set_members") :: c_set_members
  procedure(c_committer), bind(c, name="upwell_finish") :: c_array_finish
  procedure(c_committer), bind(c, name="upwell_group_finish") :: c_group_finish
  procedure(c_step_edit), bind(c, name="upwell_group_retain_cycles") :: c_retain_cycles
  procedure(c_committer), bind(c, name="upwell_transaction_commit") :: c_commit
  procedure(c_committer), bind(c, name="upwell_transaction_start") :: c_start
  procedure(c_committer), bind(c, name="upwell_transaction_wait") :: c_finish
  procedure(c_committer), bind(c, name="upwell_transaction_busy") :: c_busy
  procedure(c_retainer), bind(c, name="upwell_retain_along") :: c_retain
  procedure(c_retainer), bind(c, name="upwell_group_retain_along") :: c_group_retain
  procedure(c_dropper), bind(c, name="upwell_drop_along") :: c_drop
  procedure(c_dropper), bind(c, name="upwell_group_drop_along") :: c_group_drop
  procedure(c_waiter), bind(c, name="upwell_wait") :: c_wait
  procedure(c_waiter), bind(c, name="upwell_group_wait") :: c_group_wait
  procedure(c_text_setter), bind(c, name="upwell_set_text") :: c_set_text
  procedure(c_text_setter), bind(c, name="upwell_group_set_text") :: c_group_set_text
  procedure(c_number_setter), bind(c, name="upwell_set_attribute") :: c_set_numbers
  procedure(c_number_setter), bind(c, name="upwell_group_set_attribute") :: c_group_set_numbers
  procedure(c_getter), bind(c, name="upwell_get_attribute") :: c_get_attribute
  procedure(c_getter), bind(c, name="upwell_group_get_attribute") :: c_group_get_attribute

  interface
    integer(c_int) function c_reduce(array, box, statistic, over, weights, weight_count, &
                                     weight_dims, values, value_count) bind(c, name="upwell_reduce")
      import
      type(c_ptr), value :: array, weights, values
      type(c_box), intent(in) :: box
      character(kind=c_char), intent(in) :: statistic(*)
      integer(c_int), value :: over, weight_dims
      integer(c_size_t), value :: weight_count, value_count
    end function

    type(c_ptr) function c_error() bind(c, name="upwell_error")
      import
    end function

    integer(c_int) function c_connect(addresses, options, cluster) &
        bind(c, name="upwell_connect_with")
      import
      character(kind=c_char), intent(in), optional :: addresses(*)
      type(c_connect_options), intent(in) :: options
      type(c_ptr), intent(out) :: cluster
    end function

    integer(c_int) function c_create(cluster, spec, array) bind(c, name="upwell_create")
      import
      type(c_ptr), value :: cluster
      type(c_spec), intent(in) :: spec
      type(c_ptr), intent(out) :: array
    end function

    integer(c_int) function c_create_rounded(cluster, spec, keep_bits, array) &
        bind(c, name="upwell_create_rounded")
      import
      type(c_ptr), value :: cluster
      type(c_spec), intent(in) :: spec
      integer(c_int), value :: keep_bits
      type(c_ptr), intent(out) :: array
    end function

    integer(c_int) function c_usage(cluster, name, charged, quota) bind(c, name="upwell_usage")
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), intent(out) :: charged, quota
    end function

    integer(c_int) function c_remove(cluster, name) bind(c, name="upwell_remove")
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_rank(array) bind(c, name="upwell_rank")
      import
      type(c_ptr), value :: array
    end function

    type(c_ptr) function c_dtype(array) bind(c, name="upwell_dtype")
      import
      type(c_ptr), value :: array
    end function

    integer(c_int) function c_rename(cluster, from, to) bind(c, name="upwell_rename")
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: from(*), to(*)
    end function

    integer(c_int) function c_replace(cluster, from, to) bind(c, name="upwell_replace")
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: from(*), to(*)
    end function

    integer(c_int) function c_wait_for_name(cluster, name, timeout_s) &
        bind(c, name="upwell_wait_for_name")
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: name(*)
      real(c_double), value :: timeout_s
    end function

    integer(c_int) function c_begin(cluster, transaction) bind(c, name="upwell_transaction_begin")
      import
      type(c_ptr), value :: cluster
      type(c_ptr), intent(out) :: transaction
    end function

    integer(c_int) function c_add_write(transaction, array, box, dtype, cells, bytes) &
        bind(c, name="upwell_transaction_write")
      import
      type(c_ptr), value :: transaction, array, cells
      type(c_box), intent(in) :: box
      character(kind=c_char), intent(in) :: dtype(*)
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_add_resize(transaction, array, shape) &
        bind(c, name="upwell_transaction_resize")
      import
      type(c_ptr), value :: transaction, array
      integer(c_int64_t), intent(in) :: shape(*)
    end function

    integer(c_int) function c_add_publish(transaction, array, step) &
        bind(c, name="upwell_transaction_publish")
      import
      type(c_ptr), value :: transaction, array
      integer(c_int64_t), value :: step
    end function

    integer(c_int) function c_set_cycles(group, format, steps, members, count) &
        bind(c, name="upwell_group_set_cycles")
      import
      type(c_ptr), value :: group
      character(kind=c_char), intent(in) :: format(*), members(*)
      integer(c_int64_t), value :: steps, count
    end function

    integer(c_int) function c_append(transaction, group, step, time) &
        bind(c, name="upwell_transaction_append")
      import
      type(c_ptr), value :: transaction, group
      integer(c_int64_t), value :: step
      real(c_double), value :: time
    end function

    integer(c_int) function c_add_tickets(transaction, tickets, bytes) &
        bind(c, name="upwell_transaction_add_tickets")
      import
      type(c_ptr), value :: transaction
      integer(c_int8_t), intent(in) :: tickets(*)
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_prepare(transaction, ticket, bytes) &
        bind(c, name="upwell_transaction_prepare")
      import
      type(c_ptr), value :: transaction
      type(c_ptr), intent(out) :: ticket
      integer(c_size_t), intent(inout) :: bytes
    end function

    integer(c_int) function c_share(transaction, key, bytes, rank, ranks) &
        bind(c, name="upwell_transaction_share")
      import
      type(c_ptr), value :: transaction
      integer(c_int8_t), intent(in) :: key(*)
      integer(c_size_t), value :: bytes
      integer(c_int), value :: rank, ranks
    end function

    subroutine upwell_new_key(key) bind(c)
      import
      integer(c_int8_t), intent(out) :: key(upwell_key_bytes)
    end subroutine

    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

  procedure(c_share), bind(c, name="upwell_transaction_share_broadcast") :: c_share_broadcast

contains

  ! Without trailing blanks.
  pure function to_c(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, kind=c_char) :: to_c
    to_c = trim(text)//c_null_char
  end function

  function from_c(address) result(text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable :: text
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(address, letters, [c_strlen(address)])
    allocate (character(size(letters)) :: text)
    text = transfer(letters, text)
  end function

end module
