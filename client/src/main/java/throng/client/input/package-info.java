/** The names and units under which CSV and JSON give the values of a report. */
@NullMarked
package throng.client.input;

import org.jspecify.annotations.NullMarked;
