! Reads attributes, and moves real64 values in and out of float32 arrays.
program fortran_conversions
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use upwell
  implicit none
  type(upwell_cluster) :: cluster
  type(upwell_group) :: run
  type(upwell_array) :: plain, rounded
  type(upwell_transaction) :: tx
  real(real64) :: wide(8), back(8), number
  real(real32) :: narrow(8), range(2), three(3)
  integer(int64) :: large
  integer(int32) :: whole
  integer(int8) :: small
  character(12) :: text
  character(3) :: short
  integer :: i, length, stat

  call cluster%connect()
  call cluster%open(run, "run")
  call cluster%open(plain, "run/plain")

  call run%get_attribute("title", text)
  if (text /= 'a "sea"') error stop "text"
  call run%get_attribute_length("title", length)
  if (length /= 7) error stop "length of text"
  call run%get_attribute("nothing", text)
  if (text /= "") error stop "empty text"
  call run%get_attribute("mixed", text)
  if (text /= '[1, "a"]') error stop "JSON"
  call plain%get_attribute("valid_range", range)
  if (any(range /= [-2.0, 40.1])) error stop "list"
  call plain%get_attribute_length("valid_range", length)
  if (length /= 2) error stop "length of a list"
  call plain%get_attribute("seed", large)
  if (large /= huge(large)) error stop "int64"
  call plain%get_attribute("level", whole)
  if (whole /= 300) error stop "a whole float as an integer"
  call plain%set_attribute("scale", 0.1_real64)
  call plain%get_attribute("scale", number)
  if (number /= 0.1_real64) error stop "its own attribute"

  small = 5
  short = "old"
  call plain%get_attribute("absent", small, stat=stat)
  if (stat /= upwell_not_found) error stop "absent"
  call plain%get_attribute("level", small, stat=stat); call refused("overflow of an integer")
  call plain%get_attribute("scale", small, stat=stat); call refused("a fraction")
  call plain%get_attribute("nan", small, stat=stat); call refused("NaN as an integer")
  call plain%get_attribute("vast", range(1), stat=stat); call refused("overflow of a real")
  call plain%get_attribute("valid_range", number, stat=stat); call refused("too many")
  call plain%get_attribute("valid_range", three, stat=stat); call refused("too few")
  call plain%get_attribute("level", short, stat=stat); call refused("a number as text")
  call run%get_attribute("title", short, stat=stat); call refused("long text")
  call run%get_attribute("title", small, stat=stat); call refused("text as a number")
  call run%get_attribute("mixed", small, stat=stat); call refused("part of a list")
  if (small /= 5 .or. short /= "old") error stop "a refusal changed the value"

  wide = [(i/7.0_real64, i=1, 8)]
  call plain%write(wide, start=[1])
  call plain%read(narrow, start=[1])
  if (any(narrow /= real(wide, real32))) error stop "narrowed"
  back = -1
  call plain%read(back(::2), start=[1])
  if (any(back(::2) /= narrow(:4)) .or. any(back(2::2) /= -1)) error stop "widened"
  call plain%write(wide(:0), start=[1])
  call plain%write([0d0, -1d39], start=[1], stat=stat); call refused("too large")
  call cluster%begin(tx)
  call tx%write(plain, 0d0, start=[1])
  call tx%write(plain, 1d39, start=[2], stat=stat); call refused("too large, in a transaction")
  call tx%commit(stat=stat); call refused("a transaction that lacks a write")

  call cluster%create(rounded, "run/rounded", "float32", shape=[10], keep_bits=4)
  call plain%get_attribute("nan", number)
  call tx%write(rounded, wide(8:1:-1), start=[1])
  call tx%write(rounded, [number, real(huge(1.0), real64)/4], start=[9])
  call tx%commit()
  call tx%close()

contains

  subroutine refused(what)
    character(*), intent(in) :: what
    if (stat /= upwell_invalid_argument) error stop "not refused: "//what
  end subroutine

end program
