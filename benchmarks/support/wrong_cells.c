// Counts the cells that differ from those of values.py, five times as fast as NumPy makes them.
#include <stdint.h>

// `sums` has the sum of the keys of each row but for its last dimension. The land's keys repeat
// after `coast_rows`, and a cell is land if they differ by less than `land`.
int64_t wrong_cells(const uint32_t* cells, int64_t rows, int64_t width, const uint32_t* sums,
                    const uint32_t* keys, int64_t coast_rows, const uint32_t* row_coast,
                    const uint32_t* coast, uint32_t land) {
  const uint32_t nan = 0x7FC00000;
  int64_t wrong = 0;
  for (int64_t row = 0; row < rows; ++row, cells += width) {
    const uint32_t sum = sums[row];
    const uint32_t shore = row_coast[row % coast_rows];
    uint32_t differ = 0;
    for (int64_t x = 0; x < width; ++x) {
      const uint32_t bits = sum + keys[x];
      const uint32_t ocean = (bits ^ bits >> 15) * 0x85EBCA6B & 0xBFFFFFFF;
      differ += cells[x] != ((shore ^ coast[x]) < land ? nan : ocean);
    }
    wrong += differ;
  }
  return wrong;
}
