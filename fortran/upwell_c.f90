! The interfaces of upwell/upwell_c.h. Programs use the module `upwell` instead.
module upwell_c
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: max_rank = 8

  type, bind(c) :: c_spec
    type(c_ptr) :: name = c_null_ptr, dtype = c_null_ptr
    integer(c_int) :: rank = 0
    type(c_ptr) :: shape = c_null_ptr, chunks = c_null_ptr, dims = c_null_ptr, order = c_null_ptr
    type(c_ptr) :: partition = c_null_ptr, fill_value = c_null_ptr
  end type

  type, bind(c) :: c_connect_options
    real(c_double) :: timeout_s = 0
    type(c_ptr) :: credentials = c_null_ptr, priority = c_null_ptr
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

  interface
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

    integer(c_int) function c_open(cluster, name, array) bind(c, name="upwell_open")
      import
      type(c_ptr), value :: cluster
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(out) :: array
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

    integer(c_int) function c_drop(array, start, stop) bind(c, name="upwell_drop")
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: start, stop
    end function

    integer(c_int) function c_set_text(array, attribute, text) bind(c, name="upwell_set_text")
      import
      type(c_ptr), value :: array
      character(kind=c_char), intent(in) :: attribute(*), text(*)
    end function

    integer(c_int) function c_set_number(array, attribute, number) bind(c, name="upwell_set_number")
      import
      type(c_ptr), value :: array
      character(kind=c_char), intent(in) :: attribute(*)
      real(c_double), value :: number
    end function

    integer(c_int) function c_publish(array, step) bind(c, name="upwell_publish")
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: step
    end function

    integer(c_int) function c_wait(array, step, timeout_s) bind(c, name="upwell_wait")
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: step
      real(c_double), value :: timeout_s
    end function

    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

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
