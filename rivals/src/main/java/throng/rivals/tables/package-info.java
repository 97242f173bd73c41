/**
 * Phone tables that lost. The sorted scan settles every phone in every epoch, so it is also what
 * tests hold the product's tables to. See {@code journal/tables-in-place.md}.
 */
@NullMarked
package throng.rivals.tables;

import org.jspecify.annotations.NullMarked;
