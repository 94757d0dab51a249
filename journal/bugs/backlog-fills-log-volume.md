# The backlog of an absent region filled the volumes of `wal_directory`

A model that tested the core's storage found it.

With one region down, the log volumes of both survivors filled to 1 to 3 MiB of free space before they dropped the backlog.

The limit on the retained log used the free space of the data volume. It now uses that of the log's volume, and the checkpoint size the lesser of both.

`LogSizeTest.backlogIsDroppedWhenOnlyTheVolumeOfTheLogIsShortOfSpace` shows it.
