# Each interrupted backup left a hidden file

**Found by** a tester of the operator's tools. It held everything that the run had downloaded.

**Cause.** Only a destructor removed the temporary file.

**Fix.** A command locks its temporary file, and removes the unlocked ones in its output directory. A name that
derives from the output would not have helped backups with dated names.

**Cost.** One listing of the directory.

**Test.** `only_the_temporary_files_of_killed_commands_are_removed`.
