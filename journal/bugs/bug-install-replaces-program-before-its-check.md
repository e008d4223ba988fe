# `install` replaced the program although it refused the file

- **Found by** a model tester, by reading.
- **It showed** so: The script failed, and the node would have run the new program at its next start.
- **Cause:** The program was put in place first, to check the file.
- **Fix:** It checks under another name, and takes the old program's place together with the file.
- **Test:** `deploy.TestARefusedFileLeavesTheInstalledProgram`, which runs the script in a folder, without systemd.
- **Cost:** None.
