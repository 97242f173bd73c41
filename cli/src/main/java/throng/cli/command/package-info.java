/** What every command has: its cluster, its input files, its output and its end. */
@NullMarked
package throng.cli.command;

import org.jspecify.annotations.NullMarked;
