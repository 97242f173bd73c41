/** Reads the files of named places that operators bring. Start at {@link PlaceFile}. */
@NullMarked
package throng.cli.places;

import org.jspecify.annotations.NullMarked;
