---
- name: Start the binary
  ansible.builtin.command:
    argv: "{{ qmesh_start_prefix + ['start-stop-daemon', '--start', '--background', '--chuid', qmesh_user] + qmesh_files + qmesh_program }}"
  vars:
    qmesh_files: [--make-pidfile, --pidfile, "{{ qmesh_pid_file }}", --output, "{{ qmesh_dir }}/qmesh.log"]
    qmesh_program: [--startas, "{{ qmesh_command }}", --, run, --dir, "{{ qmesh_dir }}"]
  when: qmesh_package | length == 0
  changed_when: true
